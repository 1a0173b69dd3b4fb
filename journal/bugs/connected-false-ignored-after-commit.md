# `connected: false` was ignored in an `ok` reply

**Found by** an independent review, by reading.

**How it showed.** A client program that ended its connection after a commit got the next transaction on that connection.

**Cause.** A worker calls `isConnected` only after an error, because it may cost a round trip.

**Fix.** `ExternalClient` closes and reopens the connection before its next transaction. If that fails, the transaction fails unsent.

**Test.** `ExternalPluginTest.reopensAConnectionThatEndsWithACommit` and `transactionFailsUnsentIfItsConnectionCannotBeReopened`.

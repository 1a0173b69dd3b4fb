# An exit or a log match could quote a former secret

**Found by** reading, and reproduced by a test.

**How it showed.** A run was resumed with another password. A node's exit then quoted its last output, with the former one. By reading, a restarted agent that had no secrets yet also wrote that output to its own log.

**Cause.** Only the archiving of logs compared the secrets with [their digests](clean-up-leaves-secret-in-logs.md).

**Fix.** Every quotation from a node's logs does so, and is omitted if a secret has changed. The agent's log names only an exit's code.

**Cost.** After such a change, a plugin cannot recognize a normal exit by its output.

**Test.** `AgentRecoveryTest.exitAfterAChangeOfTheSecretDoesNotQuoteTheFormerOne`.

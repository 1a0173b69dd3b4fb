# A database's transaction ID was stored without redaction

**Found by** reading.

**How it showed.** An ID that contained the password reached the history unchanged.

**Cause.** `Session` redacted only error texts.

**Fix.** It redacts the ID too.

**Test.** `WorkerProcessTest.databaseTransactionIdHasNoSecret`.

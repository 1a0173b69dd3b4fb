# A wrong password through PgBouncer gave 2 instead of 254

**Found by** an independent test of the plugins.

**How it showed.** The run waited for `timeouts.startup` and exited with 2. Without the pooler, it exited with 254.

**Cause.** `PostgreSqlDialect.isLoginRejection` accepted only SQLSTATE class 28 and 3D000. PgBouncer 1.18 answers a wrong password with 08P01, and "password authentication failed" under md5 or "SASL authentication failed" under SCRAM.

**Fix.** 08P01 is a login rejection if its message has "authentication failed", "no such user" or "no such database". PgBouncer's transient errors have the same SQLSTATE, and are still retried.

**Test.** `PostgreSqlPluginTest.wrongPasswordThroughPgBouncerIsALoginRejection` and `otherPgBouncerErrorsAreClassifiedByMessage`.

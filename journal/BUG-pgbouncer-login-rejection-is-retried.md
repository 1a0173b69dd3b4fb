# A wrong password through PgBouncer gives 2 instead of 254 (open)

**Found by** an independent tester of the plugins.

**How it shows.** The run waits for `timeouts.startup` and exits with 2. Without the pooler, it exits with 254.

**Cause.** `PostgreSqlDialect.isLoginRejection` accepts SQLSTATE class 28 and 3D000. PgBouncer 1.18 answers a wrong password with 08P01, and "password authentication failed" under md5 or "SASL authentication failed" under SCRAM.

**Fix.** None yet. 08P01 means any protocol violation, so a fix has to match the message too.

**Test.** `PostgreSqlPluginTest.wrongPasswordThroughPgBouncerIsALoginRejection`, expected to fail.

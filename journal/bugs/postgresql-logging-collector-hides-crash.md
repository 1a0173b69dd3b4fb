# `logging_collector=on` hid a PostgreSQL crash

**Found by** an independent test of the connectors.

**How it showed.** The WAL writer got SIGSEGV, and the run was `valid`.

**Cause.** Only a started server's output is followed, and `server-arguments` could send the log elsewhere. That also blinded `log-patterns`, on MariaDB and MongoDB too.

**Fix.** Such an argument is refused. So is `log_min_messages=fatal`, with which an independent review hid the same crash. Following the other file was rejected, because a log can also go to syslog, and PostgreSQL's file names are patterns.

**Test.** `DatabaseExampleTest.argumentThatHidesTheLogIsRefused`.

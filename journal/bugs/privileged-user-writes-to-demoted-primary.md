# A privileged account kept writing to a demoted primary

**Found by** an independent test of the connectors, in [the fix for switchovers](sql-workers-stay-on-demoted-primary.md).

**How it showed.** With `user: root` on two attached MariaDB servers, the workers wrote to the old primary after a planned switchover. The servers diverged, and a correct database was `invalid`.

**Cause.** A session left its server only after a rejected write, and `read_only` does not stop such an account.

**Fix.** With several nodes, each transaction's first batch makes the session read-only if the server is. A transaction that had begun before the switchover can still commit there.

**Test.** `MariaDbTest.privilegedClientLeavesADemotedPrimary`.

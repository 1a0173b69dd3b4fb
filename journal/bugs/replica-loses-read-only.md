# A MariaDB replica that lost `read_only` got writes

**How it showed.** The plugin refused writable replicas only at set-up. One that became writable later, as after a restart, looked like a promoted primary. Its writes stopped replication, and made a correct pair `invalid`.

**Wrong guess.** That no server shows an ordinary user that it replicates. MariaDB's status variable `Slaves_running` does. MySQL 8 has none.

**Fix.** Outside Galera and `multi-primary`, each process uses one primary. A successor must be the only writable node that applies no log. If it does apply one, as in an active-passive pair, all other nodes must answer as read-only. Fixing the primary at set-up was rejected, because it would end the support for failovers.

**Limit.** On MySQL, or with stopped replication, a writable replica of an unreachable primary looks exactly like a promoted one.

**Tests.** `MariaDbTest.replicaThatLosesReadOnlyGetsNoWritesUntilItIsPromoted`, `PrimarySelectorTest`.

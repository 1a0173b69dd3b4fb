# The `postgresql` plugin could not start 12 nodes

**Found by** an independent test of the plugins.

**How it showed.** With 12 nodes, the run exited with 254: "all replication slots are in use". With 9, a replica's first start failed.

**Cause.** `max_replication_slots` and `max_wal_senders` were 10. A replica needs a slot, and two senders during `pg_basebackup`.

**Fix.** Both limits grow with the node count. `server-arguments` can still override them.

**Test.** `PostgreSqlPluginTest.primaryHasASlotAndTwoSendersForEachReplica`.

# A daemon escapes a crash and outlives the run if its parent counts as a manager

**Found by** an independent test of [the fix for shared service managers](fault-hits-shared-service-manager.md), which caused it.

**How it showed.** A service's wrapper ran its server under `setsid`, and started a daemon 2 s later. The daemon survived a `crash` and the final stop. So did one that a second node's service started under a shared supervisord, before its start command had returned.

**Cause.** An ancestor in another process group counts as a manager, and loses the node's marker when the start command returns. Its later daemons belong to no node.

**Fix.** None. Such a wrapper has the same parent, group and marker as a shared manager. The earlier fix stays, because without it faults kill the daemons of unrelated services.

**Test.** `DaemonMembershipTest.killReachesALaterDaemonOfAWrapperThatCallsSetsid` is expected to fail. It has the first case.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.

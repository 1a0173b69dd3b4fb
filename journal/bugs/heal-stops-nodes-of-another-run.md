# `heal` stopped the nodes of another run

**Found by** an independent test of the fix for [services in no record](stale-record-makes-pauses-no-ops.md). The third cause showed while fixing the others.

**How it showed.** A run's directory was renamed, and a second run started at its path. Or a run died during a crash fault, and a second run used its port. `heal` of one run then stopped the other's nodes, and a correct database got exit code 4.

**Causes and fixes.** A path or a port was taken as proof of ownership.

| Cause | Fix |
|---|---|
| A service's first marker was derived from the path of its record | It is derived from the run ID and the names of the agent and the node |
| The stop command ran in the stored path of the node's directory | It runs in the present one |
| An exit watcher with the run's path in its arguments counted as a node in no record | Its working directory must also be a node directory of the run |
| Any listener on the port of a node that was down counted as a service in no record | Removed |

**Tests.** `AgentRecoveryTest.cleanupOfARenamedRunStopsOnlyItsOwnService`, `cleanupStopsNoNodeOfTheRunThatHadItsPath` and `cleanupRunsNoStopCommandForAnotherListenerOnTheNodesPort`.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.

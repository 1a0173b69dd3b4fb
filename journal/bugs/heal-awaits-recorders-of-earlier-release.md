# `heal` waited 180 s for the recorders of an earlier release

**Found by** one earlier sighting, and reproduced with 5c6cdd3.

**How it showed.** A local run's supervisor, coordinator and agent were killed, and Isoproof was upgraded. `heal` waited for `timeouts.recorder-majority`, and then ended without a sweep or a seal. Only `logs/coordinator.log` mentioned the version.

**Cause.** The new agent adopted the running recorders, which refuse another version of the protocol.

**Fix.** A process's record has the protocol version of the agent that started it. An agent kills the recorders of another version before it adopts a run, and then restarts them as after a crash.

**Test.** `AgentRecoveryTest.agentRestartsOnlyARecorderOfAnEarlierRelease`.

## Runs of releases before 5c6cdd3

`heal` of an unfinished local run of 052ded1 reports its nodes as lost (1 of 1), because those releases did not mark a node's directory as the run's. This is not changed. Such a run has no [marker](../../docs/workload.md#final-sweep) either, so it would not be swept anyway. It is sealed and checked, and is `unknown` unless the history has an anomaly.

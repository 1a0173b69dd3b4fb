# A cut-off coordinator's end of the workload shortened the run

**Found by** the whole-run simulator (seed 3417433).

**How it showed.** A fleet's only coordinator was cut off together with one recorder, and gave up after `timeouts.recorder-majority`. The workers finished the plan. After `heal`, the run counted only the time until the coordinator gave up, and a correct database exited with 2 if that was at most half of the plan.

**Cause.** The heal may adopt the record of that end from the one recorder. `RunLog` then ignored all later activity, so that the last transactions of a stopping worker cover no window.

**Fix.** If the recorders cannot announce an early end, `PhaseStarted` lists the streams of the unresponsive processes in `unreachableStreamIds`. Only their later activity counts, as it would without any coordinator. Time after a user's stop never does.

**Cost.** One optional field in the log.

**Test.** `CutOffCoordinatorScenarioTest.durationIncludesTheWorkloadAfterTheCoordinatorGaveUp`. It was not reproduced with real processes.

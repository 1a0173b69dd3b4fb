# A cut-off coordinator's end of the workload shortens the run (open)

**Found by** the whole-run simulator (seed 3417433).

**How it shows.** A fleet's only coordinator is cut off together with one recorder, and gives up after `timeouts.recorder-majority`. The workers finish the plan. After `heal`, the run counts only the time until the coordinator gave up, and a correct database exits with 2 if that is at most half of the plan.

**Cause.** The heal may adopt the record of that end from the one recorder. `RunLog` then ignores all later activity, so that commits after the workload cover no window.

**No fix yet.** The record does not say whether the workers could learn of the end. Counting the activity after every early end would undo a guard against false passes, so a fix needs a new field. None was tried.

**Test.** `CutOffCoordinatorScenarioTest.durationIncludesTheWorkloadAfterTheCoordinatorGaveUp`, expected to fail.

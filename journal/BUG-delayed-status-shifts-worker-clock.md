# A delayed status shifts a restarted worker's workload clock (open)

**Found by** the simulator, with seed 802335.

**How it shows.** A worker process restarts, and a partition of the coordinator delays its first status by 4 s. The process gets a start time of the workload that is 4 s too early. By reading, it then ends its workload that much early, its commits count for later coverage windows, and a successor would skip that much of the plan. No wrong exit code was observed.

**Cause.** `WorkerSlot` estimates the offset of the process's clock from the least delayed status, and sends `Start` after the first one. Later statuses improve the estimate, but the process keeps its origin.

**Fix.** None yet. The offset needs a bound from a round trip before `Start`.

**Test.** `WorkerClockScenarioTest.restartedWorkerGetsTheStartTimeOfTheWorkload`, expected to fail.

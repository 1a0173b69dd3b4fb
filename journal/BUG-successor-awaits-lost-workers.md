# A successor waits for workers whose machines are lost (open)

**Found by** a rerun of the case in which a cell loses both coordinator machines, and with them all its workers.

**How it showed.** The run had a proven anomaly, and no verdict 250 s after the loss, in 2 of 2 runs.

**Cause.** Since cd24bf81, `WorkloadPhase.awaitWorkers` holds the plan for up to `timeouts.startup`, so that its faults have load. The sweep's wait for a worker follows.

**Fix.** None has been tried. Ending the wait once all worker machines are lost would cost the coverage of a run whose worker machine is only rebooting.

**Test.** `AnnouncedAnomalyScenarioTest.successorDoesNotAwaitWorkersWhoseMachinesAreLost` is expected to fail.

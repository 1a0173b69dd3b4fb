# `stop` in the directory of a standby or a dead root left the workload running

**Found by** reading, and reproduced by tests. An independent test found that the first fix missed the time before a takeover.

**How it showed.** In a standby's directory, `stop` printed "Stop requested" and ended only the standby. In a dead root's, it printed that the run is not active, while the cells ran on.

**Cause.** `stop` only wrote a file, which the directory's own process reads.

**Fix.** On a fleet, it sends the stop with the run's ID to the active coordinator. Without one, it sends it to the planned coordinators of each cell. A standby no longer exits on the file: it relays the stop to the active coordinator, or applies it after its takeover. A signal still ends only the standby. [A later fix](stop-misses-takeover-and-replacement.md) covers a takeover and a cell's replacement coordinator.

**Cost.** Each address that neither answers nor refuses delays `stop` by 5 s. To end only a standby, send it SIGTERM.

**Test.** `FencingScenarioTest.stopInTheStandbysDirectoryEndsTheWorkload`, `CellRunTest.stopInTheStandbysDirectoryEndsTheRunAndHealRedactsTheLogs` and `stopInADeadRootsDirectoryReachesTheCells`.

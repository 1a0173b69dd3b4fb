# The start of a client counted as an outage

**Found by** an independent test of the fixes to `max-outage`.

**How it showed.** An `external` client program slept for 3 s at its start. With `max-outage: 3s` and no fault, a correct Redis exited with 4.

**Cause.** A worker process counted as running from the workload's start, and only then started its client program.

**Fix.** A process calls `Database.loadDriver` when it is launched, which for `external` starts and initializes the programs. It gets its `Start` request when that has returned, which it does with the first program. A program that breaks the protocol may wait for the database in its start, so the request waits for at most twice the shortest start that the coordinator knows, or `timeouts.startup` if it knows none. Connecting always counts.

**Cost.** The client programs run from the worker process's launch. A replacement whose driver waits for the database shortens an outage by up to that limit and one status interval. Classes that a Java driver loads in its first connection still count.

**Test.** `TutorialTest.slowStartOfTheClientProgramIsNoOutage`, `WorkerStartScenarioTest.slowDriverOfEachProcessIsNoOutage` and `driverThatWaitsForTheDatabaseIsAnOutage`.

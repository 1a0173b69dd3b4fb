# Running the modules' tests concurrently

## Problem

`.ci/run` took 36 minutes on 32 cores. Maven starts a module's tests only after those of its dependencies, so ten modules ran in series, and the system tests came last.

Started all at once, on a machine with other load, the system tests alone took 440 CPU minutes. That is 14 minutes on 32 cores with perfect packing, so concurrency is not enough for a target of 15.

## Decision

`bin/test` packages once, and runs each module in its own JVM through the JUnit console launcher. The slowest classes get further JVMs. Maven and the launcher share `test-support/jvm.options`, so `bin/mvn test -Dtest=NAME` still works. The formatter and Error Prone run beside the tests. One Maven process for each module was not tried, because Maven 3.8 resolves a sibling module only from an installed jar or from the same session.

| Change | Effect |
|---|---|
| The system tests' JVMs use only the C1 compiler, apart from the audit and the tests of large checks and the launcher | A 10 s run took 70 CPU seconds instead of 104 (one run each) |
| 16 system tests at once instead of 12, beside 4 of the audit | Not measured alone |
| A session for each job, and for each node of the reference store's tests | See below |

With all of these, the system tests ended 20 minutes after the start, in one run with five cores taken by other work and a peak of 67 GiB in use. All other jobs that ended did so within 11 minutes.

## What failed

- **Two pools of 20 system tests**, beside other runs, exhausted 128 GiB. The audit's JVM alone had 10 GiB.
- **Unit tests starved.** With autogroup scheduling, sessions share the processors equally, and each process of a run has its own. All unit tests together had the share of one node: a 3 s module took 33 s, and a program did not start within 60 s. `nice` has no effect between sessions. The reference store's tests starved likewise until each node had a session.
- **`JAVA_TOOL_OPTIONS` is announced by every JVM**, also in a node's log, which one test compares.
- **A class initializer deadlocked the simulator.** `WorkerCounts` created a Jackson reader in its static initializer, and waited for the mapper's lock. Virtual threads that wait for a class keep their carrier threads, so 31 of them left none for the lock's next owner.
- **A test's agent that never connected** kept a pipe open, and the suite waited for it for good.

## Left open

`CellRunTest` starts late, and ends last. Most of the remaining CPU time is probably the start of JVMs, which class-data archives for every role would shorten.

# A start command that hung delayed the run's exit

**Found by** an independent test of the faults.

**How it showed.** A service's start command hung in the heal of a crash. The fault was reported as stuck, but `isoproof run` exited only 151 s after the verdict.

**Cause.** The heal holds the read lock of the agent's run for the command's timeout of 5 minutes, and the end of the run needs the write lock.

**Fix.** An end that stops the nodes waits 5 s for the lock. Then it kills each running start command with what that has started, until it has the lock.

**Test.** `ProcessFaultTest.endOfTheRunKillsAStartCommandThatHangs`.

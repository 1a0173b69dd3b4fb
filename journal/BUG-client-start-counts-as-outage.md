# The start of a client counts as an outage (open)

**Found by** an independent tester of the fixes to `max-outage`.

**How it showed.** An `external` client program slept for 3 s at its start. With `max-outage: 3s` and no fault, a correct Redis exited with 4.

**Cause.** A worker process counts as running from the workload's start, and only then starts its client program or loads its driver.

**Fix.** None has been tried. Counting from the first connection would pass a database that refuses connections at first, so a worker must tell its own start from the database's answer.

**Test.** `TutorialTest.slowStartOfTheClientProgramIsNoOutage` is expected to fail.

# A stop just after a takeover lengthened the workload

**Found by** the simulator, with a fresh seed (2050865).

**How it showed.** The user stopped a run in a successor's first second, while the recorders' disks were full. The workload had run for 15 s, but was judged on 19 s.

**Cause.** The logged end counted only after a sample of the same coordinator. Otherwise the workers' last activity decided, and they stop only once they can record again.

**Fix.** The time at which a successor with the workers' clock logs the user's stop bounds that activity.

**Test.** `RunSimulationTest.stopBeforeTheFirstSampleOfASuccessorEndsTheWorkload` fails without the fix.

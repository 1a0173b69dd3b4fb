# A wall-clock step lengthened the workload

**Found by** reading, and reproduced by an independent test of the faults.

**How it showed.** The coordinator's clock stepped just before SIGHUP ended a run after 9.3 of 20 s. The run counted 11.1 s, and passed once in three.

**Cause.** The time after the last sample was a difference of wall-clock readings, limited to 2 s.

**Fix.** The record of the workload's end has the monotonic time.

**Test.** `RunLogTest.wallClockStepAtAnEarlyEndDoesNotLengthenTheWorkload`.

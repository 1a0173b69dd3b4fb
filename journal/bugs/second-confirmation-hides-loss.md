# Another process's confirming append hid a loss from the coordinator

**Found by** an independent review, by reading. The simulator then reproduced it.

**How it showed.** A confirming append committed without an answer, and its worker process died. The next process's list had the expected length, so the sweep took 63 s instead of under 30, and could blame every node under `convergence`.

**Cause.** The coordinator compares lengths, and a worker subtracts only its own attempts.

**Fix.** If more than one process got the confirmation and it shows no loss, the cluster repeats its steps, and the checker then expects those appends. Marking the confirming values instead would have changed every length in the checker.

**Test.** `SweepScenarioTest.lossIsConfirmedPromptlyAlthoughAnotherProcessHasAppendedToItsKeys`. The oracle's two excuses for such appends are gone.

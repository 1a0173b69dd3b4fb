# A short run passed with commits only at its start

- **Found by:** an independent audit of the promises.
- **How it showed:** A database committed in the first second of a 7 s run, and again for the sweep. The run exited with 0.
- **Cause:** A plan with less than 8 s of unexcused time had one window, which any burst of commits covered.
- **Fix:** Every plan of 4 s or more has at least two windows. Workers count once a second, and the count of the last second may include commits after the workload, so a shorter plan still has one.
- **Test:** `CheckOutcomeTest.shortRunThatCommitsOnlyAtItsStartIsNoPass`.

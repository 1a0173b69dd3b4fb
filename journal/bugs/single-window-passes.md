# A short run passed with commits only at its start

- **Found by:** an independent audit of the promises.
- **How it showed:** A database committed in the first second of a 7 s run, and again for the sweep. The run exited with 0.
- **Cause:** A plan with less than 8 s of unexcused time had one window, which any burst of commits covered.
- **Fix:** That window is now the second half of the plan. Workers count once a second, and the count of the last second may include commits after the workload, so under 4 s it is still the whole plan. Requiring both halves was tried first: on a loaded machine, correct databases then failed runs of 6 s, because their workers had not warmed up.
- **Test:** `CheckOutcomeTest.shortRunThatCommitsOnlyAtItsStartIsNoPass`.

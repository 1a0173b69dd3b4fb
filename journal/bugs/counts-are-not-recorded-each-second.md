# The manual said that workers record their counts once a second

**Found by** the run simulator, seed 4857817.

**How it showed.** Workers died 152 s into a run whose coordinator was cut off, and their last 7 s counted for no window.

**Cause.** `ActivityTracker` counts once a second, but records only after 5% of its running time, and at the workload's end. That is deliberate: a process has under 140 records in two hours instead of 7,200, and `ActivityTrackerTest` checks the bound. A lost record can only lower the coverage.

**Fix.** outcome.md states the real interval. The product is unchanged. So is the oracle, which still requires every window, and so reports this seed.

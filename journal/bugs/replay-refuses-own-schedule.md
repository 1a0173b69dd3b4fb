# `--replay` refused a schedule that `run` had written

**Found by** an independent test of the cells.

**How it showed.** 150 clusters for two hours plan 180,000 of the 1,000,000 permitted faults. Replaying that run exited with 254.

**Cause.** The YAML reader had one limit of 16 MiB, whose comment said that it held the largest schedule. It dated from before clusters. The writer had no limit.

**Fix.** The writer and the reader of `schedule.yaml` share one limit, 512 MiB, and a run above it is refused. Raising the limit alone would have turned the refusal into an exhausted heap: by estimate, the library's nodes and marks take 3 KB a fault. `CompactComposer` keeps one-line mappings as shared templates, and errors still name the line.

The same mistake was in two more places. The limit of 100,000 faults a cell counted only random faults, so a replay could get fewer cells than its faults need. And each cluster's schedule filtered all fixed faults, which is quadratic in a replay.

**Test.** `LargeReplayTest.scheduleLargerThanAnyTestFileIsReplayed`.

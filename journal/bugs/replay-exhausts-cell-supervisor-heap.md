# A replay exhausted the heap of a cell's supervisor

**Found by** an independent test of the cells.

**How it showed.** With 60,000 faults in each cell, `--replay` ended before its workload with `OutOfMemoryError`. The original run had started.

**Cause.** A replay has every fault in its configuration. As JSON, that travels through the agent to a supervisor with 128 MB, as text, as a tree and as indented bytes. The root also read it twice a second, and a standby every two seconds.

**Fix.** `FaultListJson` writes each full thousand of fixed faults as one compressed string, and reads both forms. With 100,000 faults, a cell's `run.json` has 1.7 MB. `schedule.yaml` is streamed to its file. A larger heap would have left the limits of a request (64 MiB) and of a control record in the way.

**Test.** `LargeReplayTest.configurationOfAReplayIsCompactInJson`.

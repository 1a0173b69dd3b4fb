# A reader beside each node

## Problem

Every list of every node travels to a worker machine, only to be hashed. For a night on nine reference nodes that is 3.3 GB with the rotation and about 6.5 GB with `standard`. Four worker machines on gigabit links
need 7 to 14 s for that, and a database that sends its lists as text needs several times as long.

## Options

| Option | Outcome |
|---|---|
| A hash inside the database | Rejected: it skips the keyed path and the driver |
| The node's agent hashes for a remote worker | Rejected on paper. A range that differs must be recorded as the very lists that were read, and an agent has no stream, 256 MB and no optimizing compiler |
| Compression in the reference store's protocol | Rejected on paper: it helps no other database |
| Workers on the nodes' machines for the whole run | The user can do that, but the load then competes with the database |
| **A further worker process on each node's agent, for the sweep only** | Chosen. It has an ordinary stream and gets ordinary tasks, so the history, the checker and the seal do not change |

A reader gets only the first pass over its node's older keys. Whatever it leaves unread goes to the cluster's own processes, and a node fails only after repeated failures from two machines. So a reader that cannot start, record or
connect costs time, and never decides an outcome. For the same reason it is neither restarted nor moved.

Readers start after the heal, so that no fault meets one. A JVM needs about as long as the settle time.

A quarter of the simulator's seeds use readers. 4,000 fresh seeds had no violation.

## A reader that is late

The sweep used to wait up to 6 s for all readers. On a night that lost a machine at that time, healing and settling took 6.6 s instead of 2.4 s.

| Option | Outcome |
|---|---|
| Start the readers before the heal | Rejected on paper: it gains only the 0.4 s of a usual heal, faults would meet them, and a lost one would still be awaited |
| Do not wait, and use only the readers that are ready | Rejected on paper: a start can exceed the settle time, so a slow network would often carry every list |
| **Reserve a node's ranges for its reader, and let idle worker processes take slices of them meanwhile** | Chosen. A slice is an eighth of a process's share. The reader gets the rest when it is ready, and the worker processes do after its 6 s or its failure |

In the simulator, the reads now start within 3.5 s of the workload's end if a reader is late, never starts, or is lost in its start. The change has not run on a fleet.

**Packed machines start no reader.** 170 clusters with 20 million keys have 1.1 million reads for each worker process, and the threshold is 8 million. Four reader JVMs of 6 CPU seconds each on one core would cost more than the whole sweep. This follows from the threshold, and was not run.

## On a fleet

One night had readers (where-the-time-goes.md). Six nodes were read in 7.0 to 9.4 s, and were 80% busy. The other three lost 13 to 40% of their time to their hosts, and took 19 to 26 s, while the worker machines were 93% idle.
Starting a reader cost 6 CPU seconds on each node.

**Wrong guess:** that the network would be this fleet's limit. A worker machine received 426 MB/s, not the 140 MB/s of a one-core machine. There a reader about doubles the work of the slowest node, so the sweep may be faster
without readers. That was not measured: `-Disoproof.minReadCountForReaders=N` in the coordinator's `ISOPROOF_JAVA_OPTIONS` sets the threshold.

[Equal replies](equal-replies.md) have since made a worker that reads all nodes nine times cheaper at decoding, which a reader cannot share. That favors a higher threshold on fast networks, and was not measured either.

The remedy for both cases is to let the idle worker processes take ranges from the far end of a slow reader's list. A task has no partial result yet, so its ranges cannot be divided once it runs.

# Start-up time of `run`

## Problem

A default run should start its workload within 4 s, and exit within 4 s of its end. On five cores it took 12 s and 6 s. It starts twelve
JVMs in five stages, each of which waits for the one before. Each loads 5,500 to 10,600 classes, 19,000 list entries in all.

## Options

| Option | Outcome |
|---|---|
| `-XX:+AutoCreateSharedArchive` | Rejected on paper: it writes at a JVM's exit, which delays the exit, and killed JVMs write nothing |
| An ahead-of-time cache for each role | Rejected on paper: one training for each role, with the same problem |
| One static archive from the class lists of a short run | Chosen. Lists are written as classes load, and can be merged |
| Creating it at the first `run` after a build | Rejected: training and dumping take over 25 s, and save 4 s a run. `bin/package` and `bin/test` create it |

ZGC cannot compress references, so the recorders need a second archive. The live checker has none, because its reference size depends on
the machine's memory. The two archives have 138 MB unpacked.

## Measurements

`bin/isoproof run --duration 3s` on five idle cores, alternately:

| | To the workload, s | From its end to the exit, s | CPU s, one run |
|---|---|---|---|
| Without archives | 12.4; 11.7; 10.9 | 6.5; 6.2; 6.0 | 73 |
| With archives | 8.1; 9.1; 7.7 | 5.9; 6.3; 5.7 | 57 |

`--duration 2s` on a dedicated 32-core machine, alternately. Other changes lie between these commits too.

| | To the workload, s | From its end to the exit, s |
|---|---|---|
| `c7f79a14` | 8.1; 9.0; 8.9 | 5.4; 5.5; 5.5 |
| `995a8b8d`, with archives | 6.2; 6.3; 6.1 | 5.6; 5.8; 5.5 |

## What failed

A packaged run could start no node. Once an installation has moved, the classes of its archive have no code source, from which the agent
took the monitor's class path. It now uses the class's resource URL.

## Nodes beside the recorders

`--duration 10s --set faults=none` on a dedicated 32-core machine, alternately. Seconds; other changes lie between these commits too.

| | Command, supervisor, coordinator | Recorders | Nodes and workers | To the workload | Final stop | From its end to the exit |
|---|---|---|---|---|---|---|
| `01060eb8` | 2.1 to 2.2 | 1.9 to 2.0 | 1.6 to 1.8 | 5.7; 5.8; 5.9 | 0.45 to 0.47 | 4.7; 4.6; 4.7 |
| `808e47d6` | 2.4 to 2.5 | 1.7 to 1.8 | 0.9 to 1.0 | 5.1; 5.0; 5.2 | 0.15 to 0.20 | 4.7; 4.4; 4.4 |

- **A local run's first coordinator starts the nodes before it has an epoch:** 0.8 s. **Wrong guess:** 1.8 s. A worker process needs its stream from the log, and is now the last to start. A fleet keeps the old order, because it would leave the nodes running if its recorders never started.
- **`-Xms64m` for the recorders:** ZGC committed its whole first gigabyte before the first class, which takes 0.5 s on the shared Xeon (`java -version`). On this machine the stage gained 0.2 s, with the nodes beside it.
- **SIGTERM ends a reference node at once:** 0.3 s of every verdict. HotSpot's exit waits 300 ms for any thread in a system call. `-Xrs` does the same, but leaves an attach socket in `/tmp` for each start.
- The first stage lost 0.3 s between these commits. The cause was not looked for.

## What stands in the way

Both targets are missed. The start is a chain of five JVMs: the command, the supervisor, the coordinator, a recorder and a worker. By the times of their class loads, each spends about 0.25 s in picocli, whose classes are too old for
an archive, and about 0.3 s in Jackson's introspection. The end has 0.4 s of healing and clock samples, 2.2 s of settling, 0.4 s of reads, 0.3 s to list incomplete keys, 0.2 s to stop the nodes, 0.3 s to seal and check, and 0.6 s to
exit, half of which is the checker's JVM waiting for its threads.

## The default run

`bin/isoproof run`, 60 s with its faults and with the class archives, three times on a 32-core machine whose host was moderately busy. Seconds, from the times at which its lines were printed.

| Stage | Took |
|---|---|
| The command, the supervisor and the coordinator, to the first line | 1.8; 1.5; 1.6 |
| The agent, to the recorders' start | 1.2; 1.1; 1.1 |
| Recorders and nodes | 2.3; 2.0; 1.8 |
| Workers | 1.0; 1.1; 1.0 |
| **To the workload** (target 4) | **6.3; 5.7; 5.5** |
| Heal and settle | 2.6; 2.6; 2.6 |
| Sweep, rereads and stop | 0.9; 0.7; 0.8 |
| Seal and check | 0.3; 0.3; 0.3 |
| From the verdict to the exit | 0.8; 0.8; 0.8 |
| **From its end to the exit** (target 4) | **4.5; 4.5; 4.5** |

Both are missed. Faults add nothing: runs of 2 s without them started after 5.5 to 5.8 s on that machine.

**Tried, and not adopted:** `-Xrs -XX:+DisableAttachMechanism` for the live checker, so that SIGTERM ends it at once. In three alternating pairs of 2 s runs, the time from the verdict to the exit fell from 0.77, 0.77 and 0.74 s to 0.42, 0.43 and 0.46 s.
That leaves 4.2 s. It also skips the JVM's clean-up of temporary files, and the tests of a checker's restart have not run with it.

The start needs fewer JVMs in its chain, not faster ones: 2.7 s pass before the first recorder or node is launched.

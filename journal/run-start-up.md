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

## What stands in the way

Both targets are missed. On five cores with archives, the stages take 1.4 s (the command, whose picocli classes are too old for an archive), 0.9 s
(supervisor, coordinator and agent), 2.5 s (recorders) and 3.2 s (nodes and their election). Starting the nodes beside the recorders would
remove up to 2.5 s there, and 1.8 s on 32 cores; it was not tried. The end has 0.6 s of healing, 2 s of settling, 0.7 s of reads, 0.5 s to stop the nodes, 1.3 s to seal and check, and
0.7 s to exit.

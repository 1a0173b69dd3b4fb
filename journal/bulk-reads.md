# The sweep on real databases

## Problem

A night has 14 million keys, and the sweep reads each on every node. With [keys in write order](key-layout.md), three nodes on 32 cores
still took 24 s on PostgreSQL and 23 s on MariaDB. The plugins sent `IN` lists of 1,000 keys, and made a string and a boxed number
of each element.

## The API

| Option | Outcome |
|---|---|
| A hash inside the database | Rejected on paper: it skips the driver, and a mismatch needs a second read |
| A visitor that hashes each list and forgets it | Impossible: a range that differs from its digest must record the very lists that were read |
| One flat buffer that a session reuses | Not built. It needs a second representation for recording, errors and the witness. Collections took 1.0 to 1.3% of the machine's samples without it |
| `ListScan`, which puts one `long[]` for each row on the reads of an ordinary transaction | Chosen. `Client.scanLists` defaults to `executeTransaction`, so released plugins work unchanged |

The plugins used to take any read-only transaction of 32 reads for the sweep's. Now the sweep declares it.

A range query is used if at least half of the range's keys are requested. It still goes through the primary key. The scan ignores the
other rows inside the range, and reports a second row or a row outside it as corruption. The byte parsers accept only what appends
write. Anything else goes to the parser of single reads, so corruption has the same result on both paths.

## Measurements

`bin/benchmark sweep --database NAME --plain-scan`: 14.07 million keys of 25 elements, loaded in the order of their retirement, on
three nodes with the plugins' default caches. The servers restart before each run, and their files are in the page cache. Four worker
processes and five recorders share the nodes' dedicated 32-core machine. Three alternating runs; CPU seconds are sums over a role, of the median run.

| Database | Commit | Sweep, s | CPU s: nodes; workers; recorders | Plain scan, CPU s: nodes; client | Least time |
|---|---|---|---|---|---|
| PostgreSQL 18 | `c7f79a14` | 29.9; 21.5; 24.4 | 145; 247; 41 | | |
| | `ba5496b6` | 8.9; 8.1; 8.6 | 90; 91; 20 | 28; 14 | 1.3 s |
| MariaDB 10.11, Galera | `c7f79a14` | 26.2; 23.4; 23.1 | 256; 228; 36 | | |
| | `ba5496b6` | 10.7; 14.1; 10.4 | 100; 104; 21 | 56; 11 | 2.1 s |
| MongoDB 8.0 | `c7f79a14` | 38.0; 35.5; 34.6 | 636; 298; 49 | | |
| | `995a8b8d` | 28.3; 30.2; 29.7 | 662; 156; 45 | 46; 22 | 2.1 s |

The least time is the plain scan's CPU time divided by 32. That scan itself has one connection for each node, and took 9.9 s on
PostgreSQL, 29.4 s on MariaDB and 19.9 s on MongoDB, once each. Range queries account for the nodes' gain, and gain MongoDB's nothing,
which was a wrong guess. The workers' gain comes from both changes, which were not timed apart. `995a8b8d` also has later changes to the workers.

The targets of 15, 15 and 45 s are met, at 7, 5 and 14 times the least time. The preload writes each row once, so it has none of a run's
dead versions.

## What stands in the way

Profiles are of 2.35 million keys on five cores, where warm-up weighs six times as much as in a night.

- **The keyed path.** PostgreSQL needs 2.1 µs a row against 0.7 for the plain scan, because the rows of one range are spread over the
  pages that ten lanes share. MariaDB needs 2.4 against 1.3. MongoDB needs 15.7 against 1.1. Its server profile is led by the B-tree search for each document that
  the index on `_id` names. A clustered collection would avoid that search, but is another storage layout under test. How many pages its 256 MB cache reads
  twice was not measured.
- **Cold code.** The compilers took 30 to 32% of all samples, and the workers' own threads 12 to 13%. Of those, a fifth was the interpreter,
  and a tenth the parser. The benchmark's JVMs have run no workload before the sweep.
- **Wrong guess:** that the workers' 64 MiB young generation would make the held lists expensive.

## `external`

It keeps the default `scanLists`. With the Patroni example's Python program on PostgreSQL, 791,000 keys on three nodes took 26.4 and
31.0 s on five cores. The program had 33% of the samples, PostgreSQL 10%, the harness's JSON parser 4% and its sessions 4%. The rest was
mostly the compilers and the recorders. So a parser without a tree would gain less than a tenth of the work for each key. The program's
18 µs and the server's 6 to 8 µs a key extrapolate to about 40 s for a night on 32 cores.

**Wrong guess.** On a dedicated 32-core machine, a night's 14 million keys took 76.6 and 74.1 s (`62804ee3`; a first run, which also loaded the data, hit its limit of 240 s). The workers and their programs used 790 and 750 CPU seconds, which is
18 µs a read, and the servers 7 µs. But only 15 cores were busy, and what the others waited for was not profiled.

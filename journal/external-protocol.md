# The external protocol

## Problem

A client in another language must not limit the run's rate, and its crashes, hangs and stray output must not change the verdict.

## How many workers share a process

Requests carry IDs, so one process can serve any number of workers. These are three alternating measurements with 64 workers, in transactions a second, on a shared 32-core machine at a load average of 18 to 48.

| Workers a process | Protocol alone (`bin/benchmark external`, 12 cores) | The tutorial's Python client against Redis, whole run |
|---|---|---|
| 64 | 65,000, 74,000, 73,000 | 890, 870, 870 |
| 16 | 138,000, 198,000, 193,000 | |
| 8 | 133,000, 177,000, 198,000 | 8,100, 5,600, 7,300 |
| 4 | 177,000, 170,000, 196,000 | 12,500, 5,100, 8,000 |
| 1 | 89,000, 102,000, 101,000 | |
| The tutorial's Java plugin | | 12,900, 7,800, 13,600 |

The worst gap is not JSON or the pipe. One Python process with 64 threads is 15 times slower than the Java plugin, probably because of the interpreter's global lock. So the plugin starts one process for each 8 workers, which gains a factor of 8. The figures for 4 overlap those for 8, at twice the processes. A process for each worker halves the protocol's rate.

The JVM spends about 35 microseconds of CPU time on a transaction. The protocol's rate is over 20 times that of the real client, so messages stay plain Jackson trees.

## Failures

- A program that stops reading fills the pipe, and a write to it cannot be interrupted. So one thread writes, and workers only queue.
- One missing reply does not show a hung program: the database may be paused. A process is killed only if it answered nothing during that request.
- A reply is malformed rather than repaired. An element of `1.5`, or a missing read, makes the transaction indeterminate.
- A program that prints its request prints the password JSON-escaped, which a literal replacement misses. Redaction now matches escaped forms of each character.

## Services

A daemon may write its PID file after the start command returns, and after a crash the file names a dead process. The agent therefore repeats `pid-command` until it names a live one.

A service manager's child is outside a local run's private network. `database.host-network` gives up network faults to reach it. The tests use supervisord; systemd itself has not been run.

# Relays and adaptive lookahead

## Problem

Every worker process sent every batch to every recorder. With 400 workers on 100 machines, default
settings gave 18,000 transactions a second where 8 machines gave 53,000, and the recorders' machines had no
idle time. The batch budget was not enforced, because a waiting worker flushed at once. Enforcing it would
have meant one batch, and so one clock sample, a second at 1,000 processes, which hides stale reads.

## Roofline

A process must send about 91 batches a second, for a clock sample every 11 ms. With N processes, K relays
and g frames a second from each relay, a recorder handles K × g frames each way, and a relay 91 × N ÷ K + 5 × g.

| Processes | Design | Recorder | Relay | Added delay, at most |
|---|---|---|---|---|
| 100 | Direct | 9,100 | | 0 |
| 100 | 10 relays, 4 ms | 2,500 | 2,160 | 4 ms |
| 100 | **10 relays, 10 ms** | 1,000 | 1,410 | 10 ms |
| 1,000 | Direct | 91,000 | | 0 |
| 1,000 | **32 relays, 16 ms** | 2,000 | 3,160 | 16 ms |
| 1,000 | Two levels of 100 and 10 relays, 10 ms each; not built | 1,000 | 1,010 and 1,500 | 20 ms and a hop |

**Wrong guess:** that a one-core VM handles 11,000 packets a second. That figure is the kernel's TCP segment
count, which includes the user-space tunnel of these VMs. It was 6,300 when the interface carried 1,500. So the
limit there is nearer 2,700, and one level at 1,000 processes is probably beyond it. That was not measured.

Relays bound packets only. At 1,000 processes a recorder still decodes, logs and acknowledges 91,000 batches a second.

## Choices

| Question | Chosen | Rejected on paper |
|---|---|---|
| Host | The first √N worker processes: they are already spread, restarted and moved | Agents, whose work of healing faults should not share a thread or a heap with bulk data. A process of its own, which needs placement and supervision |
| Discovery | Announcements to the recorders, and rendezvous hashing | Addresses from the coordinator, which would need a log record and an update to every process after each move |
| Reply frames | One when the majority's length advances | One for each recorder: five times the packets. One when all have replied: a dead recorder delays everything |
| Clock samples | The first majority of the recorders, 40% fewer with five | The two lowest that answer. One process that hears neither would move the timeline to a clock that no other samples |

## One machine

`bin/benchmark recording --streams 100 --tls --rate 50000 --warmup-seconds 10 --seconds 10`, alternately with
`--direct`. The 32 cores were shared, at load averages of 110 to 220, so only the packet counts mean much. The figures
are one recorder's, and each history equalled the clients' record.

| Run | Packets a second, in / out | Cores | Transactions a second | Median acknowledgement |
|---|---|---|---|---|
| Relays | 690 / 510 | 0.36 | 50,700 | 0.3 s |
| Direct | 7,920 / 2,650 | 0.92 | 45,000 | 0.7 s |
| Relays | 840 / 560 | 0.73 | 34,400 | 4.1 s |
| Direct | 2,620 / 1,350 | 0.73 | 51,600 | 6.6 s |

Under that load, whole runs of 25 processes had a median clock-skew bound of 29 to 44 ms. With 100 live keys and every
read-only transaction stale by 50 ms, they proved only `-process` anomalies. **Wrong guess:** that the bound alone was the cause: a
staleness of 1 s gave the same. With 1 s, the default keys and one stale transaction in 100, the real-time anomaly was proven too.

## 100 machines

400 workers in 100 processes on one-core VMs, three 8-core nodes, five one-core recorders, mutual TLS, an MTU
of 60,000, a limit of 50,000 a second, and the default lookahead. Each column is one run of 50 to 70 s, so the
recorders' compilers were still working.

| | 4 ms, resend at each timeout | 10 ms, resend at each timeout | 10 ms, probe first |
|---|---|---|---|
| Transactions a second | 21,000 to 29,000 | 31,000 to 36,000 | 23,000 to 27,000 |
| The database's median latency | 12 to 18 ms | 10 to 12 ms | 14 to 17 ms |
| A recorder's TCP segments received a second | 8,500 to 9,600 | 6,300 to 7,500, or 1,500 to 1,900 packets | |
| A recorder's machine: busy; of that at nice 10; stolen | 75 to 78%; 13 to 23; 16 to 24 | 77 to 80%; 14 to 28; 18 to 22 | 80 to 86%; 17 to 39; 14 to 21 |
| A relay's machine, with its four workers | 37 to 77% | 42 to 81%, at 750 to 1,400 packets | |
| Another worker's machine | 23 to 30% | 24 to 32% | |
| Sweep; from the workload to the verdict | 27 s; 33 s | Stopped before | 1.5 s; 6.6 s |

- Rate × median latency ÷ workers was mostly 0.9 or more, so the workers spent their time in the database. Its latency
  differed between the runs, so the rates do not rank the designs. No run without recording, and none with direct
  writing, was made on these machines. The adaptive lookahead was not measured alone.
- **Missed:** recorder machines under 60% busy. In the last run the protocol's thread took 17 to 27% of the core, the
  optimizing compiler 8 to 31%, compaction 8 to 16%, and two processes of the VM's own, one of them the tunnel, about 20%.
- **Missed:** a p99 acknowledgement under 50 ms. In the last 20 s, one-second samples had a p50 of 15 to 18 ms and a p99 of 58 to 81 ms.
- The last run crashed one relay's process and paused another for 4 s. No second around those faults had under 19,000
  commits. One read-only transaction in 1,000 was 50 ms stale, and `G-single-item-realtime` was proven after 16 s.
  The median clock-skew bound was 24 ms, and the checker was at most 10 s behind.

## Failover: the first design collapsed

The commit "Record through relays in runs of more than 24 worker processes" moved to the next route after 120 ms
of silence, and resent all unrecorded batches. The simulator passed, because its links have no bandwidth limit. In the first run's
sweep, acknowledgements took seconds, and workers were moved as cut off. The likely cause is that every writer timed out and resent
its batches again and again. Now a timeout sends only empty probes, and it grows with the unrecorded bytes. The forward interval
changed between those two runs too.

## Lookahead

[lookahead.md](lookahead.md) rejected an adaptive lookahead, because workers on one machine hardly wait. With an 11 ms batch
interval and a relay, recording takes several transactions. The lookahead is now the batch interval plus the acknowledgement's mean and four
deviations, divided by the worker's mean transaction time. That time leaves out the wait for the recorders, which would otherwise
make a waiting worker seem slow enough to need no more.

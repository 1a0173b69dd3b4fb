# Reference store: the commit path

## Problem

400 workers in a closed loop must reach 50,000 transactions a second on nine nodes, so a transaction
has 8 ms. On separate VMs a round trip costs about 1.5 ms and an fsync about 1 ms. The floor is two
round trips and one fsync, or 4 ms. Reads must be current without a lease, because clocks are faulted.

## Decisions on paper

- **One request a transaction.** Begin, read and commit as separate requests would cost up to six
  round trips.
- **Conflicts are detected on the leader**, against the writes still being replicated. The log then
  holds only committed appends, and followers validate nothing.
- **Reads wait for the next log entry**, not for a separate Raft read index. That costs no extra
  message under load. An entry is void unless its term is the term of the state that was read.

## Measurements

`ReferenceStoreBenchmark#measureThroughput`, nine nodes and the clients on one dedicated 32-core VM,
one run of 10 to 12 s for each row. Its host was busy. The last column is the total time for which the
VM's CPUs waited for the host, and it explains the rate about as well as the setting does, so no row
proves a gain by itself.

| Commit | Setting | Transactions/s | Cores used by nodes | Wait for host, s |
|---|---|---|---|---|
| `c90f054` | 4 batches in flight, 1 ms apart | 38,111 | 6.0 | 47 |
| | 2 in flight | 48,481 | 7.1 | 37 |
| | 1 in flight | 60,419 | 6.1 | 6 |
| | 4 in flight, 0.5 ms apart | 55,634 | 7.7 | 9 |
| | 4 in flight, 2 ms apart | 67,957 | 6.5 | 3 |
| | 4 in flight, C1 compiler only | 46,900 | 5.6 | 0 |
| `944976f` | 8 in flight, 1 ms apart, 5 followers served at once (**chosen**) | 68,088 | 5.1 | 20 |
| | All 8 followers served at once | 45,349 | 5.3 | 63 |
| | 4 followers served at once | 54,298 | 4.4 | 40 |
| | 4 followers, 1 in flight | 70,085 | 4.3 | 11 |
| | 4 followers, 2 ms apart | 65,677 | 4.9 | 12 |
| | 4 followers, logs on tmpfs | 61,343 | 4.5 | 26 |

One batch in flight is as fast on loopback, but over a network it adds a wait of up to one Raft round
trip, so the pipeline stays.

## Transport

The first version (`94eface`) used the gRPC transport of Ratis. On a shared machine it reached 50,000
to 68,000 a second with 9 to 12 cores, and logged 2,395 warnings in a run of about 40 s with one crash and one
pause. By its source, it keeps a timed-out connection, which after a partition waits for TCP
retransmission backoff. The replacement is blocking sockets and a pipelined appender; Ratis still does
elections, the log and commits.

**Wrong guess:** that gRPC was the bottleneck. Plain sockets gave the same rate, at 7 to 10 cores.
**Wrong guess:** that nine nodes syncing one disk were. tmpfs changed nothing measurable. No thread is
more than about a fifth busy. A transaction crosses about 18 thread wake-ups, half of them inside Ratis, and
those are the likely limit. The goal of 100,000 a second was reached with three nodes (114,000 over 2 s), not with nine.

With two outstanding requests a follower, nine VMs gave 42,000 a second at a median of 8.5 ms. Ratis
starts a follower's append only after the previous one is synced, so a larger window alone would just
queue. `78c2804` widened the window to six and made followers merge queued requests into one fsync.

## 400 workers on separate VMs

Nine 4-core VMs gave 25,000 to 44,000 a second, depending on which one led. The leader's cores were
half idle, and the slowest leader waited for its host a quarter of the time: each wake-up of an idle
virtual CPU goes through the host's scheduler.

An uncommitted build reread its settings from a file, so that one run with one leader could change
them every 10 s. Figures are medians of one-second rates, in thousands. The first pass began while the
JIT compiler was still warming up, so only neighbouring rows compare.

| Pass | Setting | Rate |
|---|---|---|
| 1 | Batches 1 ms apart, 8 in flight | 40 |
| 1 | The same, and aborts are reported before replication but not flushed (`b68af8e`) | 45 |
| 1 | 2 ms apart | 49 |
| 1 | 0.5 ms apart, 2 or 3 in flight | 48, 50 |
| 2 | That of `b68af8e` | 49 |
| 2 | 0.5 ms apart, 3 in flight | 47 |
| 2 | 3 in flight, background followers served every 40 ms | 45 |
| 2 | That of `b68af8e`, with `guest_halt_poll_ns` at 1.5 ms instead of 0 | 60 |
| 2 | 0.5 ms apart, 3 in flight, with halt polling | 59 |

A fifth of the transactions abort, and each used to wait for the commits in its request. The abort
notice was written but not flushed, so that it shared the next reply's packet. Batch settings made no
difference once the JVMs were warm. Halt polling is a setting of the guest kernel, which trades idle
CPU time for wake-up latency; the deployment page mentions it.

**Wrong guess:** that these two were enough. With the same settings and another leader the rate was
45,000, because round trips between the VMs ranged from 0.8 to 3.7 ms. The 14 closest of 26 machines
averaged 49,500 over 14 minutes with faults. Polling for 0.2 ms was slower, and polling on three
virtual CPUs of four shortened the tail but not the mean.

`read-concern: local` then let read-only transactions skip replication too, and changed nothing.
**Wrong guess:** that the next reply was at most a millisecond away. Socket counters showed 150
replies a second on each connection: the workers of one process move in a convoy, so an unflushed
result usually waited for its own request's commit. With the flush (**chosen**), the median latency
fell from about 7.4 to 4.8 ms and the run held its limit of 55,000 a second. The flush was not
measured without local reads.

That was one good leader: over 20 minutes the mean was 50,800. The machines were then tuned during the run.

| Setting | Thousands a second |
|---|---|
| BBR; database on 3 or 4 virtual CPUs, alternating every 7 s | 46, 41 |
| BBR, 3 CPUs | 51 |
| CUBIC, 3 CPUs | 48 |
| CUBIC, alternating: 3 CPUs polling for 2 ms; 4 CPUs polling for 2, 0.8 or 0.4 ms | 54; 54, 57, 58 |
| CUBIC, 4 CPUs polling for 0.5 ms, for the remaining 85 minutes (**chosen**) | 54 |

Under CUBIC each connection carried about 1,000 packets a second, so BBR's pacing probably caused the
convoy. Long polling on every CPU gave a stall each 100 ms, probably from the host's CPU quota.

## Ratis defaults that had to change

| Default | Problem | Now |
|---|---|---|
| Shuts down after a 60 s process pause | Pause faults | Never |
| A leader that lost its majority waits 10 s | It may be the only electable node | 1 s |
| Election timeout of 150 to 300 ms | Shorter than stalls on a busy machine | 400 to 700 ms |
| Logs the commit index in entries of its own | Twice the fsync calls | Off |
| Refuses to start on a corrupt entry | A power loss tears the last entry | Reads up to it |

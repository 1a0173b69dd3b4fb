# Reference store: a thousand client processes

## Problem

With 940 worker processes on one-core nodes, 36% of a run's transactions committed (fleet-scale.md). The probe
backoff in reference-one-core.md had been measured with only 360 processes.

## Reproduction

Nine nodes, each pinned to one core in a network namespace of its own. A throwaway TUN relay on the same core
spun for 70 or 150 µs on each packet, to imitate the fleet's user-space tunnel. One JVM ran 10,000 workers over
940 independent `Database` handles, with a timeout of 2 s. In 55 s, the leader was killed and restarted, and the
next one was paused and resumed. Other work shared the 32 cores (load average 30 to 290).

**Wrong guess:** that the backoff had fixed it. The store collapsed before any fault. With ten workers to a
process, almost every transaction is a request of its own. Once the queueing delay passed 400 ms, every process
probed eight nodes; at 2 s, transactions timed out and connections were reopened.

## Options

The share of the target that committed. Each row includes those above it, and each figure is one run.

| Change | 5,000/s, 70 µs | 2,000/s, 150 µs |
|---|---|---|
| None | 33%; 35%; 38% | 23%; 32% |
| Nodes announce a request interval; a probe goes to one node, which names the leader | 90%; 95% | 19%; 26%; 21% |
| One outstanding request, with the interval counted from its reply; log entries 25 ms apart | 98% | 78%; 84% |
| Probes keep the request interval too | 98%; 99%; 98% | 92%; 81%; 91% |

With all changes and 70 µs, the rate is back in the second or third second after a leader fails. At 150 µs that takes
up to ten seconds.

## Cost

Latency: a mean of 370 ms with 940 processes. The interval follows the connection count and not the load, so
many processes with one worker each get only about 1,000 transactions a second for each of the leader's cores,
even on a fast network. With 95 processes at 5,000 a second and 70 µs, one run each, the mean latency before
any fault fell from 402 to 91 ms, and commits rose from 86% to 100%. Up to 16 connections a core, nothing changes.

Rejected on paper: a standing request at each node, answered when it becomes leader. It needs no probes in a
failover, but still needs them for a node that vanished without closing its connections.

# Reference store: one-core nodes and many client processes

## Problem

On one-core VMs, 95 worker processes that offered 5,000 transactions a second got about 3,500 at a median
of 1.5 s, and the sweep read 15,000 keys a second. With 940 processes, the store never recovered from a
leader pause.

## Reproduction

Nine nodes, each pinned to one core with `taskset`; 10,000 workers on 95 connections over loopback;
250,000 keys. Other work used the same cores (32 cores, load average 50 to 135).

The symptom appeared only in a leader's first five seconds: 1,800 to 4,100 a second at a median of 0.9 to
1.7 s. A run with a fault every 15 s has a new leader often. After 15 s the leader still used 0.9 cores,
0.3 of them in the C2 compiler. Most of the rest is a cost for each request or log entry: offered 20,000
transactions a second, the same leader served 16,500 to 21,200.

## Options

| Change | Result | Kept |
|---|---|---|
| None | 0.86 to 0.97 cores when the core was free | |
| Entries 5 ms apart | 0.62 to 0.72 cores, but the core was not free; one run | On one core |
| C1 compiler only | 0.62 to 0.80 cores; one run | On one core |
| Both | 0.62 to 0.77 cores | |
| Clients delay each request by a quarter of the latency over 20 ms | At 20,000 a second: 0.50 instead of 0.57 cores, median 53 instead of 21 ms; one run | No |

Three alternating runs:

| | Before | Both changes |
|---|---|---|
| Transactions/s, first 5 s | 3,649; 1,778; 1,892 | 4,417; 4,335; 4,930 |
| Median latency, first 5 s, ms | 1,180; 1,662; 859 | 297; 443; 392 |
| Median latency, 15 to 20 s, ms | 211; 36; 14 | 718; 12; 147 |
| Share of its core that the leader got then | 0.54; 0.89; 0.95 | 0.22; 0.68; 0.38 |

The later latency follows the competing load, and shows no gain.

## Probes

Each process probed the leader every 100 ms, which is 9,400 requests a second from 940 processes, and all
nine nodes once a probe was late. A probe that took 2 s closed the connection. In one run above that failed
52 bulk reads, which a sweep would have resent. Now replies to transactions show that the leader is alive,
probes back off, and a connection stays open for the transaction timeout.

## The sweep

Not reproduced: 95 concurrent readers got 156,000 to 254,000 keys a second before any change, mostly from
memory. **Wrong guess:** that RocksDB's Java binding is slow for absent keys. An absent key costs 0.9 µs
of CPU time, and one in a table file 6.3 µs, or 4.4 µs with `multiGet`. Neither explains 67 µs a key.

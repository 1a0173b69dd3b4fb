# Replacing a lost recorder

**Problem.** Recorder addresses were fixed for a run. Unless an operator supplied a machine with the
same name and address, each lost machine used up the margin for good, and the third ended the run.

## Whose votes count

| Option | Result |
|---|---|
| Change the member set by joint majorities | Rejected on paper. It needs an active majority, but with two recorders lost, a restarted third waits for exactly the replacements that it would have to approve |
| Commit the move to the control stream first | Rejected on paper, for the same reason. A successor would also need the placement to read the placement |
| An ordinary restart with an empty disk, at another address | Rejected on paper. An old recorder that still runs takes a higher incarnation for its own forgotten start and outbids it, so the two would alternate |
| **The placement epoch as the high bits of the incarnation** | Chosen. Acknowledgements, summaries and the state file keep their formats |

The argument for restarts never needed the earlier incarnation to be dead. The new one catches up from
a majority made of other recorders, so any majority with the old one contains one of those. Its vote is
either copied or carries the crash vector that discards the old one's.

Two places did assume it: the coordinator's requests for statuses and for stream lengths counted
replies without crash vectors, because a reply on an open connection had to be current. A replaced
recorder and two lagging ones could have given the sweep too short a history. Those replies now carry
vectors too. Reading the code found this; the simulator does not cover that network code.

Addresses then only route messages. They spread in a message of their own, so writers, readers and
recorders needed no change for it, and recorders do not store them.

The price of needing no majority: two coordinators with different views could together replace a
majority. The recorders then refuse to vote, and the verdict is `unknown`. Each coordinator replaces
only on statuses, less than 6 s old, that show a majority of complete disks. A reused directory of an
earlier epoch does not count as complete.

## What the simulators found

The recorder's simulator replaces from current and stale placements, with equal epochs too. The old
machine is destroyed, restarts, or keeps serving the clients that reach it. 100,000 schedules with
99,317 replacements passed, and 50,000 after the change to catch-up below.

| Planted defect | First seed that detects it |
|---|---|
| Acknowledgements do not reveal replacements | 315 (1,143 in an earlier version) |
| A replacement votes before it has caught up | 30 |

- **Wrong guess:** that clients need to send their placement only while a link is down. In seed 35289
  a replacement waited forever, because all peers that it knew were replaced, and the new ones had not
  heard of it. The coordinator now always sends its placement. The simulator stands in for that by
  handing the placement to any process that knows no current peer.
- In the whole-run simulator, the first trigger waited for the dead agent's connection to close, which
  takes 15 s whatever `timeouts.agent` says. It now measures the silence of recorder and agent.
- **Wrong guess:** that a request's timeout bounds the age of its reply. In whole-run seed 559676 a
  coordinator was suspended during the first start, and its standby took over and recorded. It resumed
  with statuses 26.7 s old, counted the suspension as a recorder's failure, and gave up one of the last
  two complete disks. Now the age of a poll is measured, failures are timed by the running clock, and
  an epoch in any status ends the first start.

## On real machines

Five one-core recorders and six spares, mutual TLS, MTU 60000, 8,000 transactions a second for nine
minutes under database faults, default timeouts, one run. Three recorder machines were destroyed in
turn, then the other two at once. Then a replacement was frozen for about 105 s, was replaced, returned
and stopped serving. All five were active about 25 to 32 s after each loss, of which 17 s were detection.
The verdict was valid for 4,318,945 transactions, live and again from one fetched directory.

## Catch-up

An empty recorder copied from one-core peers that recorded 50,000 transactions a second, which alone
kept them about 75% busy. The history grew from 1.5 to 2.0 GB over six alternating runs.

| Catch-up | MB/s |
|---|---|
| Request, store, request | 16.6, 19.9, 18.9 |
| **Request the next segment, then store this one** | 29.1, 22.8, 31.4 |
| Limit: plain TCP between the same loaded machines, without TLS or disk (one run) | 48 |
| Limit: synchronous 1 MiB writes to the disk (one run) | 65 |

The workers' longest stall was 62 ms during the 467 s of catch-up, and 46 ms in the 61 s with all five
active. In one sample the source's core was 2% idle, with most of its time in the kernel. Fetching from
several peers at once was not built: their segments are cut at different points, so each change of
source costs a decoded segment.

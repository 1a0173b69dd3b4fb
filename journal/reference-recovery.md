# Reference store: old and empty disks

## Problem

Raft trusts a node to keep what it has synced. In `FaultToleranceTest`, nodes 1 and 3 commit while
node 2 is down. Node 1 then returns with an old or empty disk beside node 2, and node 3 returns later.
With either disk, clients saw stale reads and lost acknowledged appends. Ratis ignores the vote of an
empty log only when the candidate knows of a commit, which a restarted candidate may not.

## Options

| Option | Result |
|---|---|
| A marker file, or the launcher's first-start flag | Rejected: an old disk has the marker, and a replaced machine starts for the first time |
| No vote until a leader has sent its log | Rejected: after a restart of all nodes there is no leader |
| Rejoin under a new ID, by a membership change | Rejected: it needs a leader too |
| Ask peers for bounds on earlier votes and acknowledgements | **Chosen** |

The replies must come from all peers, or from enough caught-up ones to intersect every majority, as for
the recorders. The node then votes as if its log ended at the highest reported entry. Three cases were
found by reasoning, and have unit tests only:

- A leader keeps a follower's match index across that follower's restart, so it can commit an entry
  that the follower has lost. A partial set of replies must therefore include the latest leader.
- An unreachable candidate can hold a forgotten vote. A majority has seen its pre-vote, so peers report
  the highest term that was proposed to them.
- The highest reported entry can be uncommitted and then lost, which would block every election. The
  node therefore polls until it has caught up, and keeps the lowest bounds.

## Cost

Two restarted nodes of three no longer elect a leader without the third: that state cannot be told
from the failure above. The checkpoint import test used it to choose a leader. It now starts the third
node too, with an empty disk, so the importing node is still the only one with all the data.

## Why all nodes are needed after a majority was down

This was examined as a bug, and left. Of 2f + 1 nodes, a commit may be on only f + 1, and any f may return
with old disks. Suppose that m nodes are unreachable and u have not caught up, with m ≥ 1 and m + u ≥ f + 1.
The last commit may then have been on unreachable nodes and on at most f restarted ones that have lost it.
The reachable nodes hold exactly what they would hold if that commit had never happened, so no rule can let
them elect a leader in one case and not in the other. A lower threshold would have to promise less about
old disks.

## Bounds in shared memory

The argument above made two ordinary situations fatal. A cluster whose third machine was lost at start-up never formed, and a
planned crash beside a lost machine ended the cluster: in a run on 1,000 machines, two clusters never committed again. The
argument holds only while a node knows nothing that its disk does not say.

| Option | Result |
|---|---|
| Trust the disk once a peer has been silent for some time | Rejected: an old disk beside a long partition loses acknowledged writes |
| Bootstrap when a majority is empty | Rejected: a wiped node and one that starts late are such a majority (`nodeThatLostItsDiskElectsNoNodeThatStartsForTheFirstTime`) |
| Peers remember a count of each node's starts | Rejected: a backup from the node's latest start has the right count |
| Store the boot ID, and the inode and ctime of a file, in the data directory | Rejected by reasoning: it detects `cp`, but not `rsync`, which skips that unchanged file, nor a file system snapshot |
| The agent holds an unlinked file for the node | Rejected: it needs the agent's `/proc/PID/fd`, and an agent's crash loses it |
| The node writes its own bounds to `/dev/shm` before each vote and acknowledgement | **Chosen.** No restored disk brings back an old version, so the file is absent or current |

The launcher's first-start flag, rejected above, is now usable, because a replaced machine's node stays down instead of starting for
the first time. The launcher turns the flag into a file with zero bounds, so repeating a node's command line claims nothing.

- A leader records the entry at its commit index, before it applies an entry or sends that index. Its last entry would be too high: a
  crash can lose an unsynced entry, and with two nodes of three left nobody could reach that bound.
- A recorded term can be one in which nobody was elected. The node would then reject the real leader, so it polls its peers until it has one.
- The cost is one 32-byte write to memory for each append request or commit. It was not measured.
- A reboot beside a lost machine of three still stops the cluster until that machine returns. The argument above applies to it unchanged.

With the write of the acknowledged entry removed, the four cases of `FaultToleranceTest` that keep shared memory across an old or empty disk fail.

## A full disk

Three nodes shared a tmpfs that another process filled. A failed write of the log or of a checkpoint stopped
the node, and it restarted correctly. A failed write of the term and vote did not: Ratis 3.2.1 leaves
`raft-meta` empty, and the next start failed with `'term' not found`. That needs an election while the
disk is full, and a restart before the next successful write, so the first four attempts to reproduce it did not.

| Option | Result |
|---|---|
| Delete the node's data | Rejected: nodes that share a disk fail together. Two of three did in the experiment |
| Write term 0 | Rejected: if all nodes did so, the recovery bounds would allow a term below those in their logs |
| Write the highest term of the log and the checkpoint, and no vote | **Chosen.** A later term or vote is lost, as on an old disk, and the bounds cover that |

Ratis also keeps running after the failed election, so the node now checks the file each second and exits.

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

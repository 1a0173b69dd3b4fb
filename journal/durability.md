# Telling loss from lag on every node

## Problem

Three runs against a small database with switchable defects gave wrong outcomes at commit 052ded1.

| Run | Then | Cause | Now |
|---|---|---|---|
| Two of three replicas lose 9,221 appends for good | Exit 0 | A reread on the third node erased the finding | Exit 4 after `timeouts.recovery`, naming both nodes |
| Every node's read-only snapshots stall for 50 s | Exit 1 | Absence for `timeouts.reread` counted as loss | Exit 0: eight confirmations showed lag, and the rereads took 47 s |
| One driver call ignores interrupts | No verdict | The workload task waited for every session, and the sweep queued behind it | Exit 0 |

## A stale read that is no anomaly

A replica's read must reveal version orders, because some cycles show only there, and must give no anti-dependency.

| Option | Outcome |
|---|---|
| Give no sweep read an edge | Rejected on paper: stored histories would change their verdicts, and a stale read through an ordinary client is a real anomaly |
| Record each key as its own transaction, with a new process and no start time | Rejected on paper: it needs no checker rule, but a night has 14 million keys |
| State in the run log which reads were pinned | Rejected on paper: an export has no run log |
| Store a kind with each sweep transaction | Chosen, in "Distinguish pinned, routed and conclusive sweep reads" |

The old sweep flag became the kind "conclusive", which new runs give only to confirmations. So one rule covers old and new histories: a lost write needs a conclusive read. The proof shrank as a side effect, from 4,089 lines to between 93 and 97, because it quotes two micro-operations instead of 1,000 reads.

## Who knows what a node lacks

| Option | Outcome |
|---|---|
| The checker keeps each node's last read of each key | Rejected on paper: blocks do not decode nodes, and a wiped database needs that state for every key |
| Workers compare the nodes with each other | Rejected on paper: most keys are read on one node, and agreement does not show completeness |
| The checker keeps one integer for each key, its shortest sweep read, and lists short keys with their expected lengths. Workers return lengths, and the coordinator compares | Chosen, in "Sweep every node, and confirm a lost write with an append" |

The list never shrinks, so a successor starts from it again, and a pass needs no round trip to the checker. Lengths only steer the rereads and the health check; the verdict rests on recorded lists. Pages of keys are resolved one at a time, and the first confirmed loss ends the rereads, so a wiped database costs one page.

The first design failed every node that does not answer. That would fail a correct database whose standbys refuse ordinary clients, so a node must answer only if the plugin pins reads or the node has answered before.

## Hung calls

| Option | Outcome |
|---|---|
| Run each plugin call on a thread of its own | Rejected on paper: two thread wake-ups for each transaction (journal/worker-threads.md) |
| End the process | It makes every open invocation of its other workers indeterminate. Kept only for hung calls that occupy every carrier thread |
| Hand the session to a new thread, and end the old one if its call ever returns | Chosen. It costs nothing until a call hangs, but each session's loop must keep its progress in fields |

## Cost

In a 10 s run on three nodes, where every key is read on every node, the sweep took 0.62 s before and 0.61 s after (one run each, on a shared machine).

# Recorder protocol

**Problem.** A batch that a majority acknowledged must survive any minority of lost disks, and any
number of crashes, without a leader whose failure would stall the workers. A restarted recorder cannot
know whether its disk is current.

## Incarnation numbers without a trustworthy disk

| Option | Result |
|---|---|
| Random IDs | Rejected on paper. They have no order, so a delayed message of an old incarnation can make it current again |
| Wall time | Rejected on paper: safety would depend on a clock |
| A counter learned from a quorum, then announced to a quorum | Two rounds, and an interrupted start can reuse a number |
| **Counter from the local disk in the high bits, random low bits** | Chosen. A recorder that sees a higher number for itself starts over above it |

Unique numbers removed recovery requests altogether. A peer's periodic summary that names this
incarnation was necessarily written after the peer learned of it, so the same message serves as the
recovery reply, the catch-up trigger and the coordinator's vote.

**Wrong guess:** that a reply from every peer suffices when they restarted together. The replies are
from different times: one holder of a batch can answer while it is empty and then recover, and the next
can lose its disk and answer afterwards. Never more than a minority lacks the batch, yet no reply has
it. The rule now requires identical crash vectors in all replies.

## First start against a majority of empty disks

A bootstrap flag would be passed again by any supervisor that repeats its command line, and would then
let an empty disk vote. Instead, the first start is an ordinary restart of all recorders, and sets a
replicated `established` bit before anything is acknowledged. With that bit set, a majority of disks
that never caught up or showed damage is `MAJORITY_LOST`. Without this refusal, the seal would record
the survivors' shorter lengths as a whole history. The cost: a run starts only with all its recorders.

## Choosing the sealed length

Taking the longest copy among the first majority to answer hangs if its only holder then dies. Any
fenced majority's longest copy is valid, so the step takes the smallest of those, and waits until a
majority has it. With all five answers this is the median, which needs no copying.

## The invocation total

Workers derive live keys from it, and the final sweep derives the keys to read. The first version kept
it in memory and saved it every 30 s, on the **wrong guess** that it was only a hint for key rotation.
An audit test killed all processes and found 278 keys that the sweep then skipped, which could have
hidden a lost write. Saving it before each compaction would add two fsyncs and an ordering rule.
Instead, segment headers carry each stream's count, so the total is computed from the data. Workers
are told only counts that a majority recorded, so no failure makes the total smaller than one they saw.

## The simulator

It runs the real state machines, codec and store; only the clock, the network and the directory are
simulated. Checking just the final disks would miss most protocol errors, because catch-up repairs
them. So every 10 simulated milliseconds it also checks that no majority of active recorders lacks an
acknowledged batch.

| Planted defect | First seed that detects it, from 0 |
|---|---|
| Acknowledgement before fsync | 0 |
| Vote before catch-up | 1 |
| Fence forgotten on restart | 9 |
| No crash vector | 340 (46 to 757 in earlier versions) |

It found two real defects:

- Corruption in the state file or an open log stayed unnoticed until the next restart, and a control
  log is open all night. The scrubber now covers both.
- A gap in a stream counted as damage at every start. If no peer ever had the missing, unacknowledged
  batches, the gap is permanent, and two such recorders of three declared the majority lost. Damage is
  now judged against the lengths in the membership file.

Two other failures were errors in the simulated disk, which expected a repair after a bit was flipped
in a quarantined file, and after the same bit was flipped twice. It missed the invocation total,
because no invariant covered it; one does now.

## Overload

Five one-core VMs with mutual TLS, at 50,000 transactions and 4,000 batches a second, lost nothing
through power losses and replaced disks, but were saturated: p50 15 ms, p99 60 ms, and stalls of up to
300 ms when a minority failed. Three changes followed, of which none was timed alone:

- One acknowledgement for each stream and group commit, instead of one for each message.
- A lagging recorder does not fetch a stream whose writer is still delivering, since it would receive
  those batches twice.
- The probe interval grows with the number of writers. At 1,000 writers, 100 ms probes would be two
  thirds of all messages.

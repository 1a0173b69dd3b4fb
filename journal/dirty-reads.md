# What a read proves under read-uncommitted

## Problem

Stock MariaDB at read-uncommitted got a false `lost-write` under crashes: a dirty read of a timed-out transaction counted as its
commit. The oracle made the same assumption, so it agreed. It also excused every missed violation of read-uncommitted in a history
with an `incompatible-order`, which concealed a second fault: one divergent read removed all edges of its key, and so hid a G0.

## Options

| Option | Result |
|---|---|
| Keep a key's earlier ww edges when a read diverges | Not built. If the divergent read comes first, it becomes the version order and still hides the cycle |
| Forbid `incompatible-order` under read-uncommitted | Wrong: a dirty read of an append that is rolled back diverges legally |
| Check a second history without uncommitted elements | Not built. It needs a set of all failed appends, and twice the time |
| Keep divergent reads in a trie, and order the certainly committed writers at the end | Chosen, later with a log for the trie. It costs two visits of every key, and only if a verdict can depend on G0 alone |

Reads are compared by their sequences of writers, not of elements. Two reads that differ within one writer's appends would otherwise
stop the comparison without giving a cycle.

A write cycle whose commit witness may be dirty is reported as G1c: either the writer committed, or the read is G1a. So the proof
format needed no new field.

## Differences from Elle

- Reads [1, 3] and [1, 2, 3] of three committed appends are G0. Elle accepts them as read-uncommitted. Keeping that verdict without
  hiding other cycles would mean ignoring a cycle that the verifier accepts.
- A read that lacks its transaction's own append is `missed-own-append` under every model. It is a new type because `internal` also
  covers non-repeatable reads, and stored `internal` proofs must keep their type.

The oracle now has no exception for read-uncommitted. For a quarter of the histories it also adds an arbitrary read, and requires
that each violated model stays violated.

## Second decision: a verdict depends on the proof, not only on its type

Three wrong answers remained. With G1a forbidden but G1c permitted, a write cycle through a timed-out transaction was accepted,
although it is G0 if that transaction committed and G1a otherwise. Comparing reads by writers accepted [1, 2] and [2, 1] of one
transaction. And two reads that merely disagreed were reported as G0.

| Option | Result |
|---|---|
| Forbid G1c whenever G0 and G1a are forbidden | Wrong: it rejects cycles with a wr edge, which those options permit |
| A new anomaly type for disagreement among committed appends | Not built. Users and Elle know it as `incompatible-order` |
| `Proof.violates(types)` decides, from the claim and its commit witnesses | Chosen. The overall verdict and each model's are one function of a set of types |

The oracle had the same blind spot for one transaction's appends, and never combined options. It now compares elements, and tries
two models, or G1a, over one outcome of the indeterminate transactions.

The minimality rule had to ignore commit witnesses. Otherwise a permitted wr shortcut makes the forbidden write cycle unprovable.
That only accepts more, so stored proofs stay valid. An optional commit witness on `reordered-appends` was tried first, but a proof
then stayed valid when the witness was removed, so the committed case is a claim of its own.

`G1b`, `dirty-update` and `lost-update` are found only along the version order. Options that forbid one of them but permit dirty
reads get `unknown` for a key without an order. Forbidding `incompatible-order` instead would fail a correct database.

The trie of divergent reads took 72 bytes of heap for each element that followed the first difference. 20,000 shuffled reads of up
to 2,048 elements exhausted 256 MiB. They now go to an off-heap log, whose size is at most that of the blocks' element pools.

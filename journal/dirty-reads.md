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
| Keep divergent reads in a trie, and order the certainly committed writers at the end | Chosen. It costs two visits of every key, and only if a verdict can depend on G0 alone |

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

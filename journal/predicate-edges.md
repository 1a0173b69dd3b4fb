# Predicate edges

## Problem

A query that returns no row for a key has read the empty list, so the checker needed no new operation. But `repeatable-read` permits
phantoms. With an ordinary rw edge, a correct database that locks only the rows that it returns would be `invalid`. The flag had to cost
the standard shape nothing, and leave stored histories as they are.

## What is stored

| Option | Outcome |
|---|---|
| A flag on empty reads | A proof could not say how a non-empty list was read, which is the first question about a stale index |
| A fourth kind of micro-operation | Every `== READ` comparison, also in users' code, would skip such reads |
| A reserved offset in the range of an empty read | Free on the hot path, but code that slices the pool at that offset would throw |
| **The kind of query for each read** | Chosen. A missing row is a query's empty list |

The kind takes spare bits: those from 32 on of a batch's result codes, whose columns pack only the bits that vary, and two of a segment's
kind byte. A history without queries has the same bytes as before, so neither format has a new version.

## Edge kinds

Edges have three bits, of which one code was free and one named real time, which is never stored. Three things needed a predicate form.

| Edge | Form |
|---|---|
| rw | The free code |
| `snapshot-ww` | The code of real time, which became 8. Without it, two transactions that both miss a row and both insert it would be G2, which snapshot isolation permits, unless a later read orders them |
| The first half of an edge through an auxiliary vertex | No code. A key gets a second auxiliary vertex, whose outgoing edges are rwp |

A fourth bit for every edge was rejected on paper: about 3% more off-heap state.

## Nine more cycle types

An item type's graph is a subgraph of its predicate type's, so the types fit the existing inclusion order, and a valid page still needs one
search. But a cyclic page would be searched twice as often. So the search replaces each predicate type by its item type until inference
has seen a missing row. At that moment it repeats only the pages that were cyclic or undecided.

Checking 4 million transactions of the standard shape with four threads took 8.8, 8.7 and 7.7 s of user CPU before the change, and 8.5, 8.1
and 8.1 s after it, alternately on a busy machine.

An item edge takes precedence without a rule of its own: the item types come first, and a cycle gets the first type that its edges allow.

A wrong guess: the `every-anomaly` benchmark would work unchanged. Its database had ordinary write skew in every page, which hid the planted
`G2`, and at 60,000 transactions the 35 planted anomalies hid each other. The verdicts were right.

## The sweep's index reads

They are not recorded. A recorded pinned read would count as the key's read, and an index that lacks an append would look like a lost write.
The worker compares a node's index with the same node's table instead, so lag between nodes is no difference, and no checker is asked.

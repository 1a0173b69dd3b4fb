# One record for results.json

## Problem

`results.json` was assembled as a JSON tree, and six readers took it apart by field name: the merger of cells, the merged report, the index of runs, the replacement of an earlier report, `fetch`'s guard and the root coordinator. A misspelled name compiled, and read as "absent". Each new field had to be added to the writer and, by its string, to the merger. Counts, incidents, campaigns and comparisons all need to read it too.

## Decision

`RunResults` has the fields of every check, and `RunDetails` those of a run. A single history and a run with cells both produce them, and `ResultsJson` is the only class that knows JSON. A new field is one record component, and the compiler then demands its rule in `DetailsMerger`.

| Question | Choice | Rejected |
|---|---|---|
| The released document is flat | `@JsonUnwrapped` details | One record of 35 components, 21 of them null for a Jepsen file |
| Elements of a merged run have a `cell` | The wrapper `CellScoped<T>` | A `cell` component in each control record, which is a stored format |
| The proofs can be many megabytes | They stay outside the record. They are written last, and skipped when read | |
| Files of earlier releases lack fields | An absent list is empty, and an absent `outcome` follows from `valid?` | A schema version: no field has changed its meaning |

Jackson creates an unwrapped value even when none of its fields is present, so `RunResults` discards details that have no `run`.

## Checks

For three stored runs, the old and the new code wrote the same document, apart from one undocumented detail: a fault no longer has `"type": "FaultRecord"`. A first version also wrote `"proofs": []` for a clean cluster. That looked harmless, but `StoredRunTest` asked whether the field exists, as a user's script might, so it is omitted again. The `results.json` that each of the three earlier releases wrote for its own runs appears in the index with its verdict.

## Left open

The coordinator still adds `time-to-verdict` by editing the checker's file as a tree, because the time includes writing that file. The reasons of an outcome are still sentences, without a node or a fault as fields.

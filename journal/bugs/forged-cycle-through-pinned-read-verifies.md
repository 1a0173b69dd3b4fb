# A forged cycle through a pinned read verified

**Found by** an independent test of the checker.

**How it showed.** A pinned read of the sweep may lag, so it is part of no cycle. `verify --history` still confirmed an edited proof with a cycle through one, for a history that `check` finds valid.

**Cause.** A proof quotes only whether a transaction is in the sweep, and `HistoryVerifier` compared no more than that. For the same reason it confirmed a `lost-write` whose read was routed or pinned.

**Fix.** `HistoryVerifier` looks up the sweep kind. It rejects a pinned transaction in a cycle, and a `lost-write` whose read is not conclusive. The proof format is unchanged.

**Test.** `HistoryVerifierTest.rejectsACycleThroughAPinnedReadButNotThroughARoutedOne` and `rejectsALostWriteWhoseReadMayLag`.

# A large import lost its verdict

**Found by** an independent test of the checker.

**How it showed.** `import` of 2 million UUID elements succeeded, and the result had a gap and no anomaly.

**Cause.** The seal of an import holds all display names. Readers refused a seal over 64 MiB, and the writer had no limit.

**Fix.** Both use `Seal.MAX_FILE_BYTES`, 2 GB, so imports that are already stored open too. `import` also reads its result back and fails if that has new gaps, which costs one pass over the checksums.

**Test.** `HistoryWriterTest.displayNamesOfMoreThan64MibAreReadable`.

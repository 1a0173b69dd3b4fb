# Another run's recorder directory supplied the history

**Found by** reading, and reproduced by an independent test.

**How it showed.** With another run's sealed `r1` under `recorders/`, `check` and `export` read that run, so an invalid run checked as valid. A recorder also accepted such a directory if its `state` was missing.

**Cause.** Readers never compared run IDs, and the recorder compared only the one in `state`.

**Fix.** A copy's run comes from `state`, or else from the first control record that names one. Every release wrote both, so the format is unchanged. Readers leave out copies that differ from `run.json`, and refuse a mixture if nothing says which run is meant. The recorder makes the same check at its start. A copy that has lost both sources counts only if no other copy is identified.

**Test.** `ForeignCopyTest`.

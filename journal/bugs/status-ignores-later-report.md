# `status` said that there was no report after a check had written it

**Found by** an independent test of recent fixes.

**How it showed.** A run ended with announced proofs only. After `isoproof report`, `status` still printed "No checker finished, so there is no report".

**Cause.** `status` printed the summary that the run had stored.

**Fix.** For such a summary, `status` prints the reason in a later `results.json` with the same outcome. The exit code stays that of the run.

**Test.** `CheckTimeoutTest`.

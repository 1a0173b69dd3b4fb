# A run named the directory of proofs that had not arrived

**Found by** an independent test of the fixes to `heal`.

**How it showed.** A fleet run lost its checker at the seal, and exited with 1. It printed "The proofs are in RUN/proofs", which was empty, and did not mention `heal`.

**Cause.** The summary is written before the files are fetched.

**Fix.** If the outcome [needs a heal for its proofs](invalid-run-without-proof-is-final.md), the summary ends by saying so.

**Test.** `UnreportedProofScenarioTest.healWritesTheProofsThatAnInvalidRunLacks`.

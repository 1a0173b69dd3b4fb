# `heal` did not write the proofs that an invalid run lacked

**Found by** an independent test of the operator's tools.

**How it showed.** The checker's machine lost power at the seal, and `timeouts.check` expired. The run exited with 1 and had no proof. `heal` did nothing, although the machine was back.

**Cause.** A result whose files had not arrived counted as a finished check.

**Fix.** On a fleet, an invalid one no longer does, so `heal` checks again. If that gives `unknown`, the outcome stays `invalid`, in `heal`'s output as in `status`, and `heal` advises `--set timeouts.check=DURATION`. On the test's fleet, a `heal` with 1 ms wrote no proof, and the next with 5 minutes wrote the proofs. Until then, retention keeps the run.

**Test.** `UnreportedProofScenarioTest.healWritesTheProofsThatAnInvalidRunLacks` and `RunFilesTest.failedAttemptKeepsAnInvalidOutcome`.

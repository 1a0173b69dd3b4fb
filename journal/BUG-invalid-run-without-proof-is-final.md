# `heal` did not write the proofs that an invalid run lacked

**Found by** an independent tester of the operator's tools.

**How it showed.** The checker's machine lost power at the seal, and `timeouts.check` expired. The run exited with 1 and had no proof. `heal` did nothing, although the machine was back.

**Cause.** A result whose files had not arrived counted as a finished check.

**Fix.** On a fleet, an invalid one no longer does, so `heal` checks again. If that gives `unknown`, the stored outcome stays `invalid`. Until such a `heal`, retention keeps the run. The repeated check has the same `timeouts.check`: with the tester's 3 s on a loaded machine it timed out again, and the run still lacked its proofs.

**Test.** `UnreportedProofScenarioTest.healWritesTheProofsThatAnInvalidRunLacks`.

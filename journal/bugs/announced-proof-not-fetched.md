# The announced proofs of a hung checker were not fetched

**Found by** an independent test of recent fixes, in two of two runs. The simulator then reproduced it.

**How it showed.** The checkers of a fleet were suspended after an announcement. The run exited with 1, logged "cannot fetch the checker's results", and had no proof in its directory.

**Cause.** `CheckerSupervisor.fetchResults` aborted a transfer as soon as the checker was silent, although the agent serves the files.

**Fix.** The transfer is aborted only if the agent is silent.

**Test.** `UnreportedProofScenarioTest.announcedProofOfAHungCheckerIsFetched`.

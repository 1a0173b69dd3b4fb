# A replica that skipped an append was `passed` after a confirming append

**Found by** the second reader of the simulator's oracles, with fresh seeds (1042862, 1084392, 1084619).

**How it showed.** Every node returned the last appends late, and one node had skipped one of them. The sweep confirmed that key. The run exited with 1 for `incompatible-order`, but listed the node as `passed`, with "lacks no append".

**Cause.** Rereads report only lengths, and no node has to show a confirming append. A list that lacks one append and has the confirming one is as long as expected. It is no prefix of the confirmation's list, so the checker has a proof, and the exit code is right.

**Fix.** The result of a confirmation has the values that it appended, and the lengths of later rereads exclude them, as the expected lengths do. That adds one field to a worker's request and one to its result.

**Test.** `DivergedReplicaScenarioTest.replicaThatSkippedAnAppendIsNeverPassed` fails without the fix. `everyRunIsInvalidOrUnhealthy` checks the exit codes.

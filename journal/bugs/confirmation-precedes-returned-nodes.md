# The sweep confirmed keys before it read nodes whose stuck fault had healed

**Found by** the second reader of the simulator's oracles, with fresh seeds (1046882, 1074054, 1087996).

**How it showed.** A stuck fault exempted two of three nodes at the start of the sweep, and healed at once. The third node lagged. A correct database exited with 2, and the two complete nodes were `not-checked`.

**Cause.** The sweep read returned nodes only after its last step. By then it had appended to the keys that the one read node lacked, so no later read could show that the others had those appends without a write.

**Fix.** If an exemption has ended, the cluster repeats its steps before a confirmation. That repetition was due anyway. If the exemption ends only after the confirmation, the nodes are still `not-checked`.

**Test.** `StuckNodeConfirmationScenarioTest`, which fails without the fix. It was not reproduced with real processes.

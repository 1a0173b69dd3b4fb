# Forbidding more hid a G-single cycle

**Found by** an independent test of the checker.

**How it showed.** A cycle of 3,000 transactions violated `consistent-view`. With `-a G-single-process` the history was valid.

**Cause.** Only the widest forbidden type gets the exact search. That search shared a method with the search for examples, which discards a cycle of a narrower type, and so discarded the only violation.

**Fix.** Only the search for examples discards narrower cycles.

**Test.** `CycleAnomalyTest.widerForbiddenTypeDoesNotHideALongCycle`. The oracle test had never passed `-a` with a cycle type. Each of its histories is now also checked under a random model with one and then two extra types. `CycleEnumeration` says which cycle types must be found, and no verdict may improve. Without the two fixes, 5 of the first 10,827 seeds failed. With them, 50,000 pass.

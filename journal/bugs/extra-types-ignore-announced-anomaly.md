# A check with `-a` ignored an announced anomaly

**Found by** reading the code, and reproduced in a unit test.

**How it showed.** A run's log had an announced `G-single-item-realtime`, of which a later check had no proof. With `-c serializable -a G-single-item-realtime`, that check passed. With `--all-models`, `model-verdicts` called `strict-serializable` valid.

**Cause.** `CheckOutcome` compared the announced types only with those that the checked models forbid, and changed only the overall verdict.

**Fix.** `CheckResult` lists the types that `-a` forbids. They count as well, and each model's verdict is treated like the overall one. Both checks give `unknown` for what forbids the type. It costs nothing.

**Test.** `CheckOutcomeTest.announcedAnomalyWithoutAProofPassesOnlyExtraTypesThatPermitIt` and `announcedAnomalyWithoutAProofLeavesNoModelValidThatForbidsIt`, and `CheckerTest.resultListsTheExtraTypesEvenIfAModelForbidsThem`.

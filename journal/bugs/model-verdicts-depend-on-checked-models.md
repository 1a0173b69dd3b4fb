# `model-verdicts` depended on the checked models

**Found by** an independent review, and reproduced in a unit test, which showed two more cases.

**How it showed.** An entry differed from a check of that model alone:

- If a checked model was `unknown`, through an announced anomaly or unread appends, so was every other model.
- If a checked model was `invalid`, other models were valid even in a run that was unsealed or had tested too little.
- A type of `-a` that a checked model forbids did not count as announced for other models. The first case hid that.

**Cause.** `CheckOutcome` and `MergedReport` changed all entries when the overall verdict was `unknown`, whatever its cause, and otherwise none.

**Fix.** All valid entries become `unknown` exactly if the run's log, or the lost machines of all cells, rule out a pass. `extraTypes` no longer depends on the models. No exit code changes, and it costs nothing.

**Test.** `CheckOutcomeTest.verdictOfEachModelEqualsThatOfItsOwnCheck` and `MergedReportTest.modelThatPermitsTheAnomalyHasTheVerdictOfItsOwnCheck`. `StoredRunTest` now expects `unknown` where the released results of the unsealed run have `true`.

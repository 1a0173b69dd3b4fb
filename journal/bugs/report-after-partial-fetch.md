# `report` replaced a verdict with that of a partial copy

**Found by** reading, and reproduced by an independent test.

**How it showed.** A run was fetched unsealed, and `heal` later finished it as invalid. `report` checked the outdated copy and wrote `unknown`, while `status` exited with 1.

**Cause.** `report` did not compare the copy with the history that the results come from.

**Fix.** If those results are from the whole sealed history and the copy is not whole, `report` asks for a `fetch` and changes nothing. In a run with cells, such a cell counts as not fetched.

A second case: a cell ended without a result, and its fetched history gave `report` a verdict, while `status` stayed at 2. `report` now stores that outcome for the whole run, if the run had none from sealed histories.

One disagreement stays, as documented: a passing cell that is not fetched makes `report` `unknown`. That is no false pass, and discards no proof.

**Test.** `CellCommandsTest.reportOfAnIncompleteCopyKeepsTheResultsOfTheWholeHistory`, `proofsAndExportsBelongToACell`.

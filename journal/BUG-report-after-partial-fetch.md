# `report` replaced a verdict with that of a partial copy

**Found by** reading, and reproduced by an independent tester.

**How it showed.** A run was fetched unsealed, and `heal` later finished it as invalid. `report` checked the outdated copy and wrote `unknown`, while `status` exited with 1.

**Cause.** `report` did not compare the copy with the history that the results come from.

**Fix.** If those results are from the whole sealed history and the copy is not whole, `report` asks for a `fetch` and changes nothing. In a run with cells, such a cell counts as not fetched.

Two disagreements stay, because `status` tells how the run ended and `report` what the fetched histories show. A passing cell that is not fetched makes `report` `unknown`, as documented. A cell that ended without a result keeps `status` at 2, even if its fetched history gives `report` a verdict; `heal` collects it. Neither is a false pass or discards a proof.

**Test.** `CellCommandsTest.reportOfAnIncompleteCopyKeepsTheResultsOfTheWholeHistory`.

# One report for a run with cells

**Problem.** Each cell writes a run's ordinary files on its own machine. The user needs one exit code and one set of files, and the root has no history.

| Option | Why not, or why |
|---|---|
| Fetch the cells' run logs and decide again at the root | The outcome would be decided twice, and the root would read every sample of every cell on the path to the verdict |
| Have each cell write a second, typed summary file | Two files that must agree, and stored cells would need both |
| Derive every format from `results.json`, for one history too | Every check would serialize its proofs before it could print a line |
| Merge the cells' `results.json`, behind the interface `Report` (chosen) | The text, JUnit and JSON formats stay single. A fresh check and a stored cell give the same `CellResult` |

None of them was timed.

**Rules that came from listing a cell directory's possible states** (`MergedReportTest.CellState`). The outcome in `status.json` and `results.json` are copied separately, so either can be missing or stale.
The more severe of the two decides: a stored pass never outlives a later failure, and a stored proof is never discarded. Results with another run ID count as missing. An anomaly that a destroyed
cell's checker had announced is named, but gives exit 2, because there is no proof to verify.

A cell that refuses the test has exit code 254, which would lose against another cell's 3 or 4 and leave `valid?` true. So it counts as a cell without a result, unless no cell has one.

The root embeds only each cell's shortest proof of each type, because a proof file may have 512 MiB and the coordinator's heap is 2 GiB. Medians and quantiles cannot be merged, so the highest is shown.

# `heal` sealed a second history under an old run's ID

**Found by** an independent test of the operator's tools.

**How it showed.** The agents' retention had deleted an unsealed run. `heal` started its recorders on empty directories and sealed a history without transactions. `fetch` took that for the whole history, and deleted a real copy.

**Cause.** Recorders that are all empty form a new group, and a resumed coordinator could not tell that from a first start.

**Fix.** The run directory keeps a mark once its workload has run. A coordinator that then reads an empty log appends nothing, and ends as `unknown`.

**Test.** `LostHistoryTest`.

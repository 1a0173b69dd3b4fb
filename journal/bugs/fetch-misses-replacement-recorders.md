# `fetch` missed recorders that were replaced without its directory's knowledge

**Found by** one earlier sighting, and then reproduced.

**How it showed.** The root died, a cell replaced a recorder and finished, and then its coordinators' machines and its first recorders were lost. `fetch` exited with 254, although the replacement had the whole history. A run without cells did the same in the directory of a coordinator whose standby had replaced recorders.

**Cause.** `fetch` asked only the agents of the last placement that its directory, or a cell's coordinator, had stored.

**Fix.** If those do not yield the whole sealed history, `HistoryFetch` lists the run's recorders on every connected agent, and fetches the other copies.

**Cost.** `fetch` of an unsealed or damaged history takes 3 s more for each cell, verifies the checksums twice, and also copies the directories of replaced recorders.

**Test.** `HistoryFetchTest`.

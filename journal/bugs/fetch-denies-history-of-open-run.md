# `fetch` said that no agent holds a history that was only still open

**Found by** an independent test of the operator's tools, and by one random fleet run whose coordinator's machine was destroyed while it released the agents.

**How it showed.** `fetch` exited with 254: "no reachable agent holds the history". After `heal`, or after `abandon-timeout-seconds`, it copied the whole history.

**Cause.** An agent serves the files of an open run only to that run's coordinator, because its recorders may still write. It cannot tell that the run has ended elsewhere.

**Fix.** The refusal says that the run is still open and names `heal`. The final error no longer claims that the history is absent. The refusal itself stays, and running.md describes it.

**Test.** `OpenRunFileAccessTest.refusalToListAnOpenRunNamesHeal`.

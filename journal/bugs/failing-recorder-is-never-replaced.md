# A recorder with a filled, failing or hung disk was never replaced

**Found by** an independent test of the recording (the hang also by reading).

**How it showed.** A recorder's writes failed with ENOSPC or EIO, or its syncs blocked. The spare stayed idle and nothing was printed. When another recorder restarted, the run ended unsealed.

**Cause.** An unreachable recorder counted as failed only if its agent was absent or its process exited. This one started new incarnations inside its process, or blocked, and its timers used enough CPU time to pass `HangDetector`.

**Fix.** `RecorderWatchdog` measures what matters: whether one incarnation answers for 2 s, while the agent reports the process as running and the other recorders answer. After 3 × `timeouts.agent` without that, the recorder has failed, and moves by the usual rule. After 8 × it is restarted, which also ends a spin or deadlock where there is no spare. Exiting after a few failed incarnations was not built, because it covers no hang.

**Test.** `RecorderReplacementScenarioTest`: the three tests of blocked and restarting recorders.

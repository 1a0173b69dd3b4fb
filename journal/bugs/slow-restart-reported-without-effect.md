# A slow restart was reported as without effect

**Found by** an independent test of faults.

**How it showed.** A clean shutdown of 95 s, within the plugin's 180 s, gave a fault without effect and exit code 2.

**Cause.** The request timed out after 90 s. The heal timeout also ran while the agent was still stopping the node.

**Fix.** A request to apply a fault waits as long as its connection and its fault last. The heal timeout begins when the node has stopped, or after the stop timeout.

**Test.** `FaultLogTest.restartMayTakeItsStopTimeoutBeforeTheHealTimeoutBegins`.

# An agent crash hid the failed stop of a restart

**Found by** an independent tester of faults.

**How it showed.** The agent died during the shutdown of a `restart`, the server then exited with 101, and `node-exits` passed.

**Cause.** Only the final stop was stored as pending. The restarted agent found the node in state DOWN and started it without reading its code.

**Fix.** A `restart` stores its stop as pending too, and the heal completes a pending stop first. If the node is still running after the stop timeout, the agent cannot know whether it got the first signal, so the stop is unobserved.

**Test.** `NodeJournalTest.restartedAgentJournalsTheFailedStopOfARestart`.

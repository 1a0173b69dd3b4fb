# An agent crash hid the failed stop of a restart

**Found by** an independent test of faults.

**How it showed.** The agent died during the shutdown of a `restart`, the server then exited with 101, and `node-exits` passed.

**Cause.** Only the final stop was stored as pending. The restarted agent found the node in state DOWN and started it without reading its code.

**Fix.** A `restart` stores its stop as pending too, and the heal completes a pending stop first. If the node is still running after the stop timeout, the agent cannot know whether it got the first signal, so the stop is unobserved.

An independent test of stops showed that `server | tee` still passed, because the resumed wrapper reaped the server and exited with 0. The record now names the ready server, and the agent reads its code before it resumes the wrapper. A wrapper that is not suspended can still discard the code while the agent is down.

**Test.** `NodeJournalTest.restartedAgentJournalsTheFailedStopOfARestart` and `restartedAgentJudgesTheServerUnderASuspendedWrapper`.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.

# The printed undo command failed for a hung agent

**Found by** an independent test of faults.

**How it showed.** An agent hung during a pause. The run printed `isoproof heal DIRECTORY`, which exited with 254, and the node stayed paused.

**Cause.** The hung agent still held the lock of its directory.

**Fix.** A fleet agent writes a heartbeat, as a local one does. A cleanup that finds the lock taken and no heartbeat for 12 s kills that process, and goes on.

**Test.** `AgentRecoveryTest.cleanupKillsAHungAgentAndHealsItsFaults`.

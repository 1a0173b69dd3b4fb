# An agent crash orphaned a starting service

**Found by** an independent test of faults.

**How it showed.** The agent died during the start command that healed a crash. The fault ended stuck although the node ran, and the server outlived `heal`.

**Cause.** A service entered its record only after its start command had returned.

**Fix.** The start command's process is stored before it runs. A restarted agent waits for it, and stores the server that the PID command names. If there is none, it kills what the command left.

**Test.** `AgentRecoveryTest.serviceThatIsStartingWhenItsAgentDiesStaysSupervised`.

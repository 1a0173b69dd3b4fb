# The error of a failed start could quote a secret

**Found by** an independent test of secrets.

**How it showed.** A failing `pid-command` printed a password from its own text. It reached the agent's log, and on a fleet the run's log and history.

**Cause.** The agent left the redaction of exceptions to the coordinator, which neither sees the agent's log nor knows a fleet agent's local options. A plugin's exception in `prepareStart` took the same way.

**Fix.** The agent redacts both where they arise.

**Test.** `ServiceStartTest` and `AgentRecoveryTest.exceptionOfAPluginsLauncherIsRedacted`.

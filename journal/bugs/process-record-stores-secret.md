# An agent without the secrets stored a node's output in its record

**Found by** an independent test of secrets.

**How it showed.** A node that was left running logged its password and died. The clean-up deleted its log, but `processes/n1.json` kept the password.

**Cause.** An exit's event quotes the last output. An agent that awaited the secrets left its redaction to the coordinator, but wrote the event to disk first.

**Fix.** Such an agent journals a placeholder. Once it has the secrets, its reports have the redacted output instead, so a plugin can still recognize a normal exit.

**Test.** `AgentRecoveryTest.agentWithoutTheSecretStoresItInNoRecordAndReportsItNowhere`.

# A hung initialization command was not killed

**Found by** reading.

**How it showed.** The end of the run waited for the command. After a crash of its agent, the command ran without any limit.

**Cause.** Only a service's start command had a process tree that the agent stored and could kill.

**Fix.** `PreparationCommands` stores the tree of each command before a first start. It kills that tree when the command fails, when the run ends, and when the agent restarts.

**Test.** `ProcessFaultTest.endOfTheRunKillsAnInitializationCommandThatHangs` and `restartedAgentKillsAnInitializationCommandThatHangs`.

**Open.** A service's start command that fails leaves its daemons running. `ProcessFaultTest.failedStartCommandLeavesNoDaemon` is expected to fail.

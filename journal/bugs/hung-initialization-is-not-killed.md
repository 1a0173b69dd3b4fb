# A hung initialization command was not killed

**Found by** reading.

**How it showed.** The end of the run waited for the command. After a crash of its agent, the command ran without any limit.

**Cause.** Only a service's start command had a process tree that the agent stored and could kill.

**Fix.** `PreparationCommands` stores the tree of each command before a first start. It kills that tree when the command fails, when the run ends, and when the agent restarts.

**Test.** `ProcessFaultTest.endOfTheRunKillsAnInitializationCommandThatHangs` and `restartedAgentKillsAnInitializationCommandThatHangs`.

**Related.** A service's start command that failed left its daemons running. Its tree is now killed too: `ProcessFaultTest.failedStartCommandLeavesNoDaemon`.

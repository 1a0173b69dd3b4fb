# A fault on one service hit its manager and the manager's other services

**Found by** an independent review of [the fix for daemons](daemon-without-environment-escapes-crash.md), which caused it.

**How it showed.** A node's start command launched a service manager on demand, as tmux and pm2 do. Killing that node's process tree also killed the manager and its other service.

**Cause.** The manager inherited the start command's marker, so it counted as the node's daemon, with all its descendants.

**Fix.** The service's oldest marked ancestor is no member if it is in another process group than the service. A wrapper script shares the group, and stays a member.

**Daemons of other services.** They inherit the manager's marker. The agent now gives each service its own node's `RLIMIT_LOCKS` once it knows its process ID, and under a manager that limit overrides the environment: `laterDaemonOfAnotherServiceOfTheManagerBelongsToThatService`.

**Later services.** The manager gets another limit when the start command that launched it has returned, so no service that it starts from then on inherits the node's: `killExcludesADaemonOfAServiceThatTheManagerStartsLater`, with the control `killReachesALaterDaemonOfAServiceUnderItsOwnManager`. The cost is that a wrapper which gives its server a process group, and so counts as a manager, must start the node's other daemons before that.

**Remaining limit.** A service that the manager starts earlier has the node's limit, so its daemons count for that node, unless it is another node's and leaves them after its own start command has returned. They have the same marker as the node's own daemons, and no parent or session that tells them apart, so excluding them would let those escape a crash. Marking the manager before each start would need all starts on a machine to run one at a time. Starting the manager before the run avoids it. `killExcludesADaemonOfAnotherServiceOfTheManager` is expected to fail.

**Test.** `DaemonMembershipTest.killExcludesTheManagerOfAServiceAndItsOtherServices`. `killReachesTheWrapperOfAServiceAndItsOtherChildren` is its control.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.

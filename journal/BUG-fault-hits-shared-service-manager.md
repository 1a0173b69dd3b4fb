# A fault on one service hit its manager and the manager's other services

**Found by** an independent reviewer of [the fix for daemons](BUG-daemon-without-environment-escapes-crash.md), which caused it.

**How it showed.** A node's start command launched a service manager on demand, as tmux and pm2 do. Killing that node's process tree also killed the manager and its other service.

**Cause.** The manager inherited the start command's marker, so it counted as the node's daemon, with all its descendants.

**Fix.** The service's oldest marked ancestor is no member if it is in another process group than the service. A wrapper script shares the group, and stays a member.

**Daemons of other services.** They inherit the manager's marker. The agent now gives each service its own node's `RLIMIT_LOCKS` once it knows its process ID, and under a manager that limit overrides the environment: `laterDaemonOfAnotherServiceOfTheManagerBelongsToThatService`.

**Remaining limit.** A daemon that another service leaves before that, or that belongs to no node's service, counts for the node that launched the manager. It has the same marker as that node's own daemons, and neither has a parent or a session that tells them apart, so excluding it would let those escape a crash. Marking the manager before each start would need all starts on a machine to run one at a time. Starting the manager before the run avoids it. `killExcludesADaemonOfAnotherServiceOfTheManager` is expected to fail.

**Test.** `DaemonMembershipTest.killExcludesTheManagerOfAServiceAndItsOtherServices`. `killReachesTheWrapperOfAServiceAndItsOtherChildren` is its control.

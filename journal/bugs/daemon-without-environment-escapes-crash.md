# A daemon with a process title escaped crashes

**Found by** an independent test of the faults.

**How it showed.** A node was a front end and `redis-server --daemonize yes` without persistence. A crash was confirmed, Redis kept its memory, and the run was valid. Redis also outlived the run. A service's helper daemon escaped even with its environment.

**Cause.** An orphan was recognized only by a variable in `/proc/PID/environ`, which `setproctitle` overwrites. A service's tree got a new marker that no process had, and left out whatever was older than its main process.

**Fix.** The marker is also the soft `RLIMIT_LOCKS`, which Linux has not enforced since 2.4.25. It survives `exec`, `setsid`, a change of user and a process title, and needs no privilege. A network namespace or a cgroup exists only in some kinds of run, and a subreaper would have to be a native program that outlives the agent. A service's tree keeps the marker and the start time of its start command. A daemon that discards its environment and also resets its limits, as under `su -` with `pam_limits`, is still not found.

**Test.** `DaemonMembershipTest`.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.

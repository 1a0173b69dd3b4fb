# A node's processes: declared, and under a subreaper

**Problem.** A fault must reach every process of a node, none may outlive the run, and `node-exits` needs the server's exit code, even if the agent is dead at the time. The first design inferred three facts from an arbitrary shell script:

| Question | How it was inferred |
|---|---|
| Which processes are the node? | Session, descendants, an environment variable, a hash in the soft `RLIMIT_LOCKS`, and process groups to tell a service manager from a wrapper |
| Which is the server? | Four classes polled its listening sockets |
| How did it stop? | [Wrappers were suspended](stop-rule.md), and their signal masks and pipes were read |

It did not converge. Four rounds of fixes left 21, 19, 13 and 20 known issues, because correct and broken set-ups leave the same evidence. Each fix moved errors between false passes and false failures.

**Decision.** The user declares the main process, and the agent asserts at first readiness that it owns the port. Each start runs under a monitor, which calls `prctl(PR_SET_CHILD_SUBREAPER)` and writes what `waitpid` returns to a preallocated file. [The manual](../docs/tutorial.md#the-process-contract) has the contract. Of the 30 start commands in `WrapperScriptTest`, 4 work as they are, and 26 are refused and work with the fix in the message. The price is that a working wrapper without `exec` now needs that fix.

## Membership

| Option | Result |
|---|---|
| The process group | PostgreSQL's children each start a session |
| A marker in the environment | A process title overwrites it. It remains for Isoproof's own processes, which set none |
| A marker in a resource limit | Built. It cannot tell a manager's services apart, and gives no exit codes |
| A cgroup | Needs root or delegation, and gives no exit codes |
| A PID namespace | Kills better, but a PID file then names another process on the host, and `crash` would need user namespaces |
| A subreaper | Chosen. No privilege, exit codes on any kernel, and the kernel confirms with `ECHILD` that nothing is left |

A killed monitor's orphans go to `init`. So the agent keeps the members of its last scan, once a second, and kills those. If the agent is dead too, a daemon that has left the main process's session is lost.

## The monitor's cost

Three idle monitors with JDK 25, on a shared machine at a load of about 90 on 32 cores, so the times are only indicative:

| Options | PSS each | Private | Idle CPU |
|---|---|---|---|
| `-Xint`, serial collector, 16 MiB heap, no performance data, one method handle for all C functions | 18.4 MiB | 18.2 MiB | 0.02% of a core |
| With `ArchiveRelocationMode=0`, so that the class archive's pages are shared. Chosen | 13.8 MiB | 11.5 MiB | 0.02% |
| Also without compressed pointers | 14.2 MiB | 11.9 MiB | 0.02% |
| Also without the deflation thread, which prints a warning into the node's log | 13.7 MiB | 11.5 MiB | 0.005% |

A monitor takes about 200 ms to start. It reads its command from a pipe, so the next one starts while a fault keeps the node down, and then starts the command in 13 to 39 ms. The pipe also keeps the command, which may have secrets, out of its arguments.

## Smaller decisions

- **No start barrier.** The old one made the process exit with 1 if the agent died before releasing it, which the strict rule would count as a crash. A launch without a record is instead found by its file, or by the monitor's working directory, and killed. A full disk needs that anyway.
- **One file for each node, overwritten in place,** because a heal must work on a full disk. A service's main process is known only later, so the monitor records all exits in a ring until the agent names it, and then only that one. Otherwise a crashed server's many children would overwrite its code.
- **A stop's times are in that file,** so a restarted agent calls the same function, and sends no second signal. The signal precedes the write: the other order could turn an agent's crash into a timeout. If the agent is late with the survivors' SIGTERM, the deadline moves by as much.
- **Survivors keep the rest of the timeout,** unlike under systemd's `KillMode=mixed`. Killing them at once gave [a false `lost-write`](bugs/restart-kills-child-during-clean-shutdown.md).
- **The end of a run runs `stop-command` even for a service that is down.** Its manager may have started it without a record. At first that included daemons, whose `kill $(cat pid)` then used an outdated ID. The record now says whether the main process descended from the monitor. Such a daemon has no manager, so it gets no `stop-command` while it is down, and its restart accepts only the ID of a descendant or of the port's owner: its PID file may still have the old ID, which another process may have reused.
- **A monitor dies of SIGTERM.** If it ignored it, it would record the server's exit in an orderly reboot as unrequested. The agent waits 1 s before it reports a killed monitor, and reports none once it is exiting on a signal itself.
- **A crash checks for code 137.** Any other code shows that the node exited while the crash was being recorded.

## Mistakes

- "A shell cannot call `prctl`" had ruled out a subreaper, and "nodes would die with the agent" a PID namespace. The first assumed that the parent must be a shell. The second is wrong: they die with the namespace's first process.
- The fault log simulation found a fault that survived an agent restart. A heal for an unknown fault reached the disk although its sync failed, the delayed apply then ran, and replay took the earlier record as final. An intent now overrides any record before it.
- The agent's CPU figure included its exited children: one sample showed 11.9 cores for four idle agents.
- The agent's process name was its host name. On a host called `n1`, a crash of node `n1` would have killed the agent too. The name is now one that no other process can have.

## Confirming effects on the server

A pause was confirmed when the started process had stopped, and a clock offset when any member of its tree had loaded the library. A wrapper shell satisfied both. The agent now finds the owners of the node's listening socket in `/proc`, two seconds before the fault, and confirms on them.

- A loaded library is no evidence of a shifted clock: a dynamically linked Go program loads it and reads the vDSO. The library now maps its offset file when it first serves a wall-clock reading. An acknowledgement file was rejected, because a server that dropped its privileges cannot write one. Go programs are also recognized by their ELF section, because their C libraries may read the clock while the Go code does not.
- A process was held by one fault ID, so the first heal ended an overlapping fault. It now has a list.

## Nodes that the harness stops

`heal` stopped a local run's nodes, because a new agent could not enter their namespaces, and then reported that an in-memory store had lost every write. The run's network namespace is now mounted in the mount namespace that the nodes share, so a new supervisor enters both through any live node. Some stops remain: SIGTERM to a fleet agent, an abandoned run, a reboot. And before a `heal`, another run may wipe a fixed data directory. Options for those, of which only the last was built:

| Option | Result |
|---|---|
| Skip the sweep | A durable database would never get a verdict after a reboot |
| Write a marker key at set-up, and read it before the sweep | It needs transactions outside the history, and misses the loss of only recent writes |
| Log the interruption, sweep, and discard the proofs that need a later transaction | Chosen. Intact data still passes, and earlier anomalies still fail |

The cost is that a database that really loses data in such a stop gets `unknown`, unless the schedule crashes as many nodes.

An agent cannot tell a run that has ended from one whose coordinator is restarting. Asking the other agents was rejected, because they may all be new. It admits another run once a replacement coordinator is overdue.

# Finding and signalling process trees

**Problem.** A pause must stop every process of a node. No process may be left behind, yet nodes must survive a crash of the agent, and a restarted agent must not signal a process that reused an ID.

| Option | Why it was not built |
|---|---|
| Signal the process group | PostgreSQL's children each start a session, so only the postmaster would stop |
| The cgroup freezer | Needs root or a delegated cgroup |
| A PID namespace, or a parent-death signal | Nodes would die with the agent |
| A marker in each process's environment, alone | PostgreSQL overwrites its environment with the process title |

**Decision.** A tree is the root, its session, and their descendants in `/proc`. The root is known by process ID, start time and boot ID. Once it has exited, session members count only if they carry its environment marker. A crash suspends the tree until a scan finds no new process, and then kills it. On PostgreSQL 15 this suspends and kills all 6 processes. With the descendant scan removed, `ProcessFaultTest` fails.

A new process waits on its standard input until the agent has recorded its ID, and exits if the agent dies first. The record may fail on a full disk without stopping the start, because healing must not depend on a write.

A child that has left the session, and whose parent exits unplanned, is not found. PostgreSQL's children exit by themselves in that case.

## Mistakes

- The fault log simulation found a fault that survived an agent restart. A heal for an unknown fault reached the disk although its sync failed, the delayed apply then ran, and replay took the earlier record as final. An intent now overrides any record before it.
- The agent's CPU figure included its exited children: one sample showed 11.9 cores for four idle agents.
- The agent's process name was its host name. On a host called `n1`, a crash of node `n1` would have killed the agent too. The name is now one that no other process can have.

## Confirming effects on the server

A pause was confirmed when the started process had stopped, and a clock offset when any member of its tree had loaded the library. A wrapper shell satisfied both. The agent now finds the owners of the node's listening socket in `/proc`, two seconds before the fault, and confirms on them.

- A loaded library is no evidence of a shifted clock: a dynamically linked Go program loads it and reads the vDSO. The library now maps its offset file when it first serves a wall-clock reading. An acknowledgement file was rejected, because a server that dropped its privileges cannot write one. Go programs are also recognized by their ELF section, because their C libraries may read the clock while the Go code does not.
- The stop signal went to the root. A shell without `exec` died of it, and the server was then killed as a leftover. Signalling the whole tree was rejected, because PostgreSQL's children give signals other meanings. The order is now the server, then the root.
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

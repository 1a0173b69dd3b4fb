# One timeline for each node

**Problem.** Four mechanisms each knew a part of a node's state: exit counts in agent reports, an interruption record that was written
only before a restart, silent-poll counts, and fault records. Scripted runs found the holes between them:

| Situation | Result |
|---|---|
| A node segfaults under a hung agent, which is then killed | Exit 0: the next agent took the dead node for a power loss |
| An agent gets SIGTERM and never returns | The stop of its node was in no output |
| A node exits with 101 in a restart, or ignores SIGTERM | Exit 0: only six signal codes counted |
| Another process of the node listens on the port before the server starts | Exit 4 |
| An earlier run's server holds the port | It was probed and tested |

**Decision.** The agent journals each transition in the same write as the process's state, and repeats the entry in every report until the
coordinator confirms that its record is durable. `NodeTimeline` replays these records, live and from the stored log.

## Getting the journal into the log

| Option | Why not |
|---|---|
| Counters and "the last exit" in the status, as before | Two exits between reports lose one cause, and a successor must rebuild the counts |
| The coordinator fetches the journal from an index | An agent that is shutting down answers no request. Indexes repeat after a full disk and a restart, and the repeated entry would be dropped |
| The whole journal in each report | A node in a crash loop adds an entry with its output every 2 s |

A successor logs again every entry that the agent still has, because a record that it read from its predecessor may not reach the sealed
history. The entry's ID, the agent's monotonic clock, removes the duplicate. The same reading gives its age, and so its place on the run's
elapsed time, limited to the interval between two reports. No wall clock takes part.

## An exit without an agent

Only a parent learns an exit code, and a killed agent's zombie is reaped by init.

| Option | Why not |
|---|---|
| A dead node in the same boot has exited by itself | A restarted container has the same boot ID, and a correct database would fail. Nor is there a code for the plugin to judge |
| A dead node in the same boot is not checked | A real segfault would give exit 2, and so would every container restart |
| A shell as the root of the node's tree | Crash and pause faults would hit it, and it would hide the stop signal |

So a shell outside the tree is the parent, and writes the code to a file. If no code is there, the shell died too, which means the machine
or the whole harness. The node's command reaches it through the environment, because a search for the node's command line would
otherwise find the shell first. A service has no such parent, so its boot ID decides.

## Up means ready

The agent used to watch whatever first listened on the port. Now the coordinator tells it when the plugin's check has passed. That one
step confirms that the port is this run's, stores the listening sockets, so that a restarted agent still notices a wrapped server's exit,
and marks the directory. The mark cannot be written earlier, because `initdb` refuses a directory with a dot file. The directory's inode
and birth time would not show that it was emptied.

The cost: until the mark, an exit counts as a failed start, and fails the check only with the code of a program error.

## The final stop

Its result must precede the seal, so judging it makes the verdict wait for the slowest shutdown. Ignoring it was the first choice, and the simulator's
oracle rejected that: the run had seen a panic, and passed. Judging it only with `log-patterns` was the second, and the audit rejected that: a node that
panicked in its final stop passed by default. It is now always judged, and `stop-millis` in `time-to-verdict` is its cost.

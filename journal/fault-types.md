# Kinds of fault

**Problem.** `clock-offset` was named in 18 source files, three closed enums described each kind, and three unchecked branches would have misapplied a new one. A user could add none.

**Design.** A kind is a `FaultType`. A specification stores its name, its effect and a parameter map, and the coordinator and the outcome read only those. A built-in kind is one class and one entry of `FaultTypes.BUILT_IN`, plus its keyword in the schema, which a test compares.

The options below were compared by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What one call covers | All of an agent's targets. Each kind would repeat the concurrency and the list of missed targets | One node. Links have their own subinterface, and the life cycle removes their rules |
| Who starts a stopped node | The kind's undo, which could forget it, or start a node that another fault holds | The life cycle, after the undo has succeeded |
| Hooks before each start | Built into the first interface, and deleted unused: four kinds share one volume, whose mount belongs to the node's launch | None |
| An exit that a fault allows | Excuse it in the outcome by time. The coordinator would also restart the node on its broken disk, again and again | The agent stores the permission in the process's record, and turns the exit into a hold by that fault |
| Where a user's commands are | A section of their own. Digests, `heal` and the fleet's comparison would each need a second path | Ordinary local options, named after the kind |
| An optional heal command | `heal` drops an option that has changed since the run, so the fault would look healed | It is required |

## Code that the harness does not control

P4 needs more than calling the undo: a slow application may take effect after it. So each step runs in a thread with a timeout, its processes carry the fault's state directory in their environment, and the undo first kills those, also a dead agent's. A thread that ignores its interrupt keeps the fault stuck. `CommandFaultLifecycleTest` blocks each command, and kills the agent or the coordinator there.

A hanging heal would have outlasted the coordinator's 90 s for the end of a run: one attempt holds the run's lock for `timeouts.heal`, and the final attempt takes as long again. The end of a run therefore shortens the steps to 5 s, and `heal` does not.

## Partitions of many nodes

200 Redis nodes in a local run, on 16 cores of a shared machine at a load of 100 to 150, so the times are only indicative:

| Rules | Applied after | Confirmed after | Heal |
|---|---|---|---|
| One for each link: 20,000 for `halves`. One fault | 6.9 s | 17.3 s | 52 s after the confirmation, so it was stuck, and the next three faults had no effect |
| Groups in the request, constant-time lookups, and address sets: 2 rules for `halves`, and 200 for `ring`. Four faults | 0.14 to 0.40 s | 2.9 to 6.5 s | Within 1 s |

The three changes were not measured separately. The confirmation reads each node's socket table, and now does so concurrently.

## Overlapping faults

| Option | Result |
|---|---|
| An independent schedule for each of `concurrency` lanes | Rejected on paper: most faults would start during another's recovery and be skipped, and little time would be free of faults, which the recovery timeout and the coverage need |
| Groups of faults that all start before the first ends | Chosen. The rules for skips, and the schedule of `concurrency: 1`, stay as they were |
| A second crash or pause always joins, on a `minority` | Rejected on paper: among three nodes it hits the node that is down, and would count as a tested kind |
| A fault that impairs a node joins any group | Built first. In 7 of 3,000 simulated schedules a clock offset hit the node that the group's crash had stopped, and had no effect. It now starts a group, or joins one that has halted no node |

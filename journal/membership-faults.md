# Removing and wiping nodes

**Problem.** 15 of 36 public Jepsen suites (model-labelled) change the membership, and 5 damage or wipe disks. Both faults break what a consensus protocol assumes. A wiped node forgets what it acknowledged, and can then elect a leader that lacks it, so a careless harness reports a loss that it caused itself.

**Decision.** One further effect, `REMOVES_NODE`, and one further step for a kind, `FaultContext.wipeNode`. [The manual](../docs/faults.md#membership) has the behaviour. The options below were compared by reasoning, unless a result is given.

| Question | Rejected | Chosen |
|---|---|---|
| Who proves that a wipe is safe | The coordinator, through workers. The append would be in the history, but a takeover between the proof and the erasure would need a protocol | The node's agent, inside the application. Two wipes at once are safe too, because each waits for the other's node |
| The append's key | The run's marker, whose list the sweep judges | Two keys for each fault, outside the workload's and the markers' |
| The check for a rejoin | A new append for each check, which a replica that lags by more than one call's timeout never passes | One append for the fault, made if the list lacks it. It needs no state, so a successor continues it |
| Who waits for the rejoin | The agent's undo. A slow copy would be a failed heal | The coordinator, after the readiness check, so the recovery timeout excludes other faults' time |
| A node that never rejoins | A failure as soon as the timeout passes, which would blame a node whose peers are lost | The fault is stuck, but exempts the node from nothing. The sweep reads it, with its own rules for lost machines, and a failed `convergence` replaces the stuck fault in the outcome |
| How a plugin declares `wipe` | A built-in kind and a flag | It returns `WipeFault`, and so gets the timeouts and the refusal of any plugin's kind |
| An erasure that is interrupted | The undo completes it. After a reboot, the volume may not be mounted then, and a repeated undo could erase a node that has rejoined | A file beside the node's record, which the next launch reads |
| Sharded MongoDB | An append for each shard, which needs the plugin to name a key on it | Refused |

## What the simulator and a reading of the code found

- A removal counted only the other open removals against the minority. A wiped node whose machine was then lost left its fault healed, and the next fault removed a second node of three (1 of 150 schedules). Lost nodes now count.
- No heal waits for a node that has never been ready, so such a node stayed removed without being counted (1 of 1,500 schedules). It is now no target.
- A machine that was lost during its node's rejoin ended the wait, and the node no longer counted as down when the machine returned (2 of 2,000 schedules). The fault now stays open, as stuck on a lost machine.
- MongoDB's undo needs a primary. A removal that is stuck at the end of a run could never be undone, and would have made its agent refuse every later run. Once the run is finished, the agent now drops it; the results still list it.

## The reference store

Ratis changes its configuration by joint consensus, but its defaults conflict with [the recovery of a node](reference-recovery.md).

| Ratis | Consequence | Change |
|---|---|---|
| Closes a removed node | It cannot be added again, because that needs its acknowledgement, and rebooted members wait for its status | Vote replies no longer ask for the shutdown. A node pauses its elections while its latest configuration lacks it. Without that, 2 of about 30 tests under load lost the removed node, with exit code 1 after a joint configuration, or the rejoining one after an older checkpoint. Pausing only after a checkpoint's installation was too late. Any remaining case exits with a code that the plugin declares normal |
| A node that restarts with its removal in its log never runs for election | If it has the longest log after a power loss of all, the others wait for it forever | The leader sends a leaving node nothing, and a joining node reports no log |
| A majority of fewer members need not intersect a majority of all nodes | A rebooted node could miss the latest leader | A status counts toward that majority only while all nodes are members |
| Accepts an unchanged configuration without a majority | A deposed leader would confirm a join | An empty entry follows each request |

Every start asks the leader for membership, so the heal is a restart and needs no quorum. A removal quotes a version that each join raises, so one that a paused leader reads late is rejected.

A leader that is to be removed steps down first. In the first run it then won 15 elections in a row, and the removal took 15 s. It now asks for no votes for 2 s.

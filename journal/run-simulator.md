# Simulating whole runs

**Problem.** Phases and supervisors read real clocks and sockets, so only whole runs of 20 s or more could test them. An audit found about 20 ordinary situations with a wrong outcome or none.

## Structure

| Option | Result |
|---|---|
| Rewrite each phase as a state machine with explicit states | Not built. The run, the sweep and the rereads are sequences of waits, and each wait would become a state with saved variables |
| Keep the sequential code, put its I/O behind interfaces, and run each coordinator as a coroutine | Chosen. The thread's stack is the state |

A sleeping coroutine processes the event queue itself, so threads switch only when another coordinator or the script wakes first. A test compares the traces of 100 seeds, each run twice.

The simulated event loop oversleeps its 20 ms tick by up to 300 ms, and machines tick every 200 ms. Runs last 16 to 24 s and have short timeouts. A schedule covers 65 s of virtual time on average, and 100,000 took 104 s and 12 CPU minutes on 7 cores of a shared machine. JSON of the control records was the largest item in a profile, and stays because the real codec is worth testing.

The recorders are a model of their guarantees. Their protocol has its own simulator. An agent serves each request in one step, so it never dies within one; `FaultLogSimulationTest` covers its undo log.

## What it found

| Defect | First seed range | Fix |
|---|---|---|
| The final probe's commit counted for the last coverage window, so a database that committed only at first passed a short plan | 1,000 | Only the workload's appends count |
| Four agents with all roles got all three nodes on one machine | 1,000 | At most a minority for each agent |
| A coordinator that hung while it released the agents left no outcome in either directory | 1,000 | Standbys get the outcome first |
| The sweep waited for a hung worker process until it timed out | 2,000 | Silent processes are restarted if none responds |
| After a 17 s hang of the coordinator, all agents looked lost, all nodes were exempt, and a stalled replica passed | 10,000 | A node is exempt only if it does not answer either. A stall restarts the agents' timeout |
| A replaced coordinator set up the database again, because the database does not fence it | 30,000 | Each attempt needs a recent confirmation of the epoch |
| Statuses that a hung agent delivered late counted for a later coverage window | 40,000 | Appends in such a backlog count for no window |
| A stuck node counted as healed once its agent was lost | 100,000 | A missed deadline stays missed |

The fifth came from the rule that no phase waits for an agent whose report is a second overdue. That is enough to repeat work elsewhere, but not to excuse a node.

## Wrong guesses about the oracle

- "One failure leaves a definite verdict" is false for a 20 s run: a takeover or a hung agent hides half of its samples, and `unknown` is then right. The oracle demands a complete sweep, and accepts `unknown` only if the run did not clearly follow its plan or its reports were hidden.
- A scheduled crash of one recorder can start before the coordinator can know that another has failed. That counts as two failures.
- A plan with under 8 s between its faults has one coverage window, so it passes with commits at its start only.
- A mutant that never moves cut-off workers survived 1,000 schedules. It needs a single worker process and a permanent cut, so rare mutants get up to 20,000.

## Tightening the oracle

Each allowance of the oracle was switched off in turn. Two of them hid faults of the product: the workload's duration ignored what
workers recorded without a coordinator, and a fault of any role excused an outage, so that a long pause of a checker left one window.

Without those allowances, 13 of 100,000 schedules failed. Ten came from narrowing one allowance too far: a hung agent, and not only
a lost machine, can keep a second node down. In the other three (seeds 37494, 45031 and 54658), workers behind an unreachable agent
never got the request to stop, and appended during the final sweep, so a lost write stayed `unknown`. A worker process now also stops
at the planned end by itself. Closing its stream on the recorders would cover a stop by the user too; that was not built.

The mutant whose nodes are always ready first had to make a broken database pass. It no longer does in the simulator, whose
sweep has pinned reads and finds the same hung nodes. With routed reads, only the readiness check would find them. It now has to give the wrong exit code, which the oracle also checks.

A later run of 100,000 failed at seed 34497. A coordinator without a standby was cut off before the end of its rereads was recorded.
It gave that record to its checker directly and reported `valid`, while the stored history was `unknown`. That record now counts only
once a majority has it.

# Cells

## Problem

On 109 one-core machines, ten clusters ran at 42,000 transactions a second. On 974, 96 clusters ran at 44,000. Every recorder stores everything and had no idle time, and the coordinator's machine was 76% busy. So a large run is divided into runs of the first size.

The default of 100 agents a cell is that first measurement. The limit of 60,000 a second was three quarters of the 80,000 at which a one-core recorder had no idle time, and was [raised later](placement.md#the-size-of-a-cell).

## Decisions

The alternatives below were rejected by reasoning. None was built or measured.

| Question | Chosen | Rejected |
|---|---|---|
| What runs a cell | The unchanged supervisor and coordinator, in an ordinary run directory on an agent's machine | A coordinator inside the agent: a crash fault of the agent would take it and its secrets along |
| What the root is | A mode of the coordinator process, chosen after the agents have joined. It inherits the supervisor, the standby, `status` and `stop` | A separate launcher. It must choose the number of cells before it knows the disks |
| Who places a cell | Its coordinator. The root only narrows the roles that each agent offers, and runs the same planner to refuse early | The root. A coordinator treats a placement as evidence of a predecessor |
| Agents and the root | They stay connected to it, and also dial their cell | Handing them over. They would need a second protocol to return, and `heal` and `fetch` could not reach them |
| How the root learns a result | It polls the coordinators' agents, which read the run directory | Polling the coordinators. An outcome is served for only 1.5 s, so a root that was down would miss it |
| How a stop reaches a cell | A request to the active coordinator, repeated until the cell ends | A stop file written by the agent. A standby that finds one exits |
| Cluster numbers | Run-wide in names and schedules, and from 0 in each cell elsewhere | Run-wide everywhere. The sweep, the digests and the samples index arrays by them |
| Faults of the harness | Drawn once for the run, then handed to the cells | Drawn in each cell. `schedule.yaml` could not replay them |

## What the first design missed

- `heal` must not forward an ordinary stop. A run that its user stops is judged on the time that it ran, so a truncated night would pass.
- A cell's silence means nothing while the root itself is cut off. It counts only during polls that another agent answers.
- An agent that misses the end of its cell keeps dialing an address that a later cell can reuse. It now names its cell's run when it registers, and is refused.
- A standby copies the outcome but not the results. If the coordinator's machine dies before the root has fetched them, a valid cell became unknown. The standby now checks the sealed history again, and an invalid outcome is kept whatever that check says.
- A default that always divides 200 agents would refuse a fleet with five recorder machines, which ran before. The default is the first count that can be placed.

## Later changes

At first only the two machines of a cell's coordinators could resume it, and a cell whose first coordinator was lost before it had placed the cell did not start. Now [any machine resumes it](bugs/cell-loses-both-coordinator-machines.md), and [the root places it](bugs/hung-cell-blocks-root.md).

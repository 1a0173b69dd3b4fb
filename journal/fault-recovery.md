# Faults on a cluster that is recovering

## Problem

Random faults started on time whatever the cluster's state, so they piled up on a Galera node that was still recovering. Readiness had only `timeouts.heal`, so a node that needed 90 s made a correct run exit with 3. A stuck fault had no location: one lost machine exempted every target of its fault from the sweep, and failed the run.

## Options

These were compared by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| A fault is due during a recovery | Delay it. Every later time would then depend on the database, and coverage could not derive its windows from the seed | Skip it, and log that. The schedule stays a function of the seed |
| A replay of a printed schedule | Treat its faults as explicit. The replay would pile up the faults that the original skipped | The key `skippable`, which the printed schedule sets |
| Which nodes must have recovered | All of the cluster. One hung node would remove every fault from the plan without making any fault stuck | The targets. A target that never recovers makes its fault stuck, so such a run cannot pass |
| A takeover after an intent was logged | Heal it unapplied. In a short run each kind is planned once, so one restart of the coordinator would void the run | Send it again. An agent applies an ID at most once, and reports its status otherwise |
| A partition of a server behind a bridge or NAT | Probe from the server's namespace. The rules select by socket owner, which forwarded packets lack, so the probe could only confirm the failure | No effect if a process of the node listens in another namespace |

A partition counts only if no agent refuses it. Each machine cuts only the connections that it opens, so one confirmation says nothing about the others.

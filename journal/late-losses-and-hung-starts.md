# Late losses, hung starts and compressed logs

A review found these three defects. Each was reproduced by a failing test before its fix. Only the chosen options were built.

## A machine that is lost after the seal

The log is closed then, so only the progress log named the machine.

- Passing an ordinary `MachinesLost` to the checker would count toward `fleet.max-lost` and exempt nodes, so the run and its stored history could have different outcomes.
- Chosen: `MachinesLostAfterSeal` travels with `FinishCheck`, and only the outputs read it. A result says how many such records it includes, and the coordinator waits for a current one.

A machine that is found lost after the results are written is still only in the progress log. Naming it would make every run wait for `timeouts.agent`.

## A worker process that hangs at its start

`HangDetector` sees only a process that uses no CPU time. In the simulator, one that used some and printed no status failed its cluster after `timeouts.startup`.

- A fixed timeout would restart forever on a fleet where every start is slow.
- Half of `timeouts.startup`, as for the set-up, would cost 90 s.
- Chosen: an eighth of it, doubled at each attempt. With a hung process, the simulated workload starts within 30 s.

That killed processes that were only slow: 77 times with 33 processes on 3 shared cores, and each replacement added to the load. The starved agent then sent no report for 10 s at a time, so the progress showed no commits. The timeout now restarts while the process uses 1% of a core, until it has used the whole timeout in CPU time. The machine's utilization would not do, because a run can be confined to a few of its cores.

## Compressed logs

Redacting the compressed bytes hides nothing, and deleting the file loses evidence. In a run with secrets, its redacted text replaces it.

## Special cases

| Special case | Result |
|---|---|
| `receivedFaultIds` | Removed. An agent that cannot log an intent answers `NO_EFFECT` |
| `NOT_LOGGED` with `inheritedFaultIds` | Kept, now only for an epoch that is not durable. A restarted agent may then accept a predecessor's request, and only the coordinator knows whether one can exist. Relying on the heal's answer would report a fault as stuck that was never applied |
| `moveDeadlineMillis` | Replaced by `WorkerSlot.isMoving` |
| The second `awaitReports` | Kept. A sequence number needs a field in two messages and a resend after an agent's restart, to replace one line |

# Two active roots are not fenced: no bug

**Suspected by** reading: a root has no epoch, and `CellMembership.handleRequest` checks none.

**Why no fence is needed.** A root decides nothing that a cell has not decided:

| Request | Effect of a second root's |
|---|---|
| `JoinCell` | None is sent. A standby takes over only after it has learned the placement |
| `StartCoordinator` | None while that agent's coordinator runs, or once the agent has left the cell. On another agent, the recorders' epoch fences one of the two coordinators |
| `AddCoordinators`, `RelayStop` | Idempotent, and only for the named run |
| `LeaveCell`, `CleanUpRun` | Sent only for a cell whose final result that root has, and only for that run. The results stay on the agent for the other root |

The root that collects second can lack a result, if it does not reach the machine that has it. It then reports `unknown` for that cell, as a single root would.

**Runs.** Each had two cells, stale reads in one, and real processes, and ran once. Both roots exited with 1 and had the same number of proofs, and no process remained.

| While both roots are active | Also |
|---|---|
| The link between them is cut, and both coordinators of a cell are killed | |
| The link between them is cut, and each is cut from the coordinator of another cell | |
| The first is suspended until its standby has finished, and resumes during the next run | The next run exited with 0 |

# Rolling upgrades

**Problem.** Every fault was undone, and all of its targets were hit at once. An upgrade stays, and takes one node at a time.

| Question | Rejected, on paper | Chosen |
|---|---|---|
| One fault or several | One fault with steps inside, which needs a second life cycle with its own leases and takeover | The parser writes one fault for each node. Replays and reports need nothing new |
| A slow node | Fixed times, which stop a second node while the first recovers. Or a skip, which leaves a node behind | A step waits for the previous heal, and then has its whole duration. So does one that a takeover has delayed |
| When the version is stored | Before the stop: a failed stop leaves a running node with the wrong version on file. After it: an agent that dies in between restarts the old version | In the undo, if the fault holds the node. The life cycle repeats the undo until it succeeds, and only then starts the node |
| Where the results get versions | From the faults' records, which lack the effect if the coordinator or a reply is lost | From the node's journal, at each readiness and exit |
| Which upgrades are allowed | Any, so that a version that cannot read the data counts as a crash of the database | The plugin accepts the pair of versions before the run, and each agent checks the installation |

**Mistake.** The steps after a stuck one first waited forever. The simulator then gave `unknown`, because only 1 of 3 faults took effect, which hid the finding that the new version never became ready. They are now logged as skipped, and the outcome is `stuck-fault`.

**Mistake.** A step on a node that a `crash` kept down only changed its version, so the new version started on the files of a crash. MongoDB 7.0 and 8.0 accept that in both directions, but a database that requires a clean stop before an upgrade failed `node-exits`. And a step is healed early if another fault keeps its node down, so the next step stopped a second node: in Galera, the donor of a wiped node, which then did not stop within 60 s. A step now waits for such faults on its node and on the previous one.

## Runs

On 17 cores of a shared machine at a load near 100, one seed each, from MongoDB 7.0 to 8.0:

| Set-up | Result |
|---|---|
| 3 nodes for ten minutes, 100 transactions a second, and 13 other kinds with `concurrency: 2` | Exit 0. 87 faults took effect, and 4 were skipped |
| One shard of 3, a config server and 2 routers, 75 s | Exit 0 |

PostgreSQL and MariaDB have been run only with two names for one installation.

## Crashes of the agent and the coordinator

**Problem.** The system test kills both during the second step. It failed in two ways under load: a node logged the starts 7.0, 8.0 and 8.0, and the wait for coverage timed out.

The first failure was reproduced in 2 of 4 runs with MongoDB, with the kill 0.3 s and 1 s after the step's confirmation. The second was reproduced only in the simulator, where it has several causes, and the failed run's log did not show which one it had. `UpgradeScenarioTest` kills the agent at each of a step's ten side effects. Of its 94 cases, 38 failed before these changes.

| Cause | Rejected, on paper | Chosen |
|---|---|---|
| A heal kept the record in state `DOWN` for 200 ms after the launch. A restarted agent took the new server for the rest of an interrupted crash, and killed it. This hit every kind that stops a node | A further flag in the record | The launch's record has state `RUNNING`, and an early exit reverts that |
| The agent died between the launch and its record, so its successor killed the server as unrecorded | A gate that delays the command until the record is written: a death just before the gate opens would look like a failed start | The monitor's file names the main process only after the record's write. Without that name, the launch is adopted, as a service's already was |
| The request died with the agent, or the agent or the log was slow for the step's 2 s | A new fault ID for each attempt, which the schedule does not have | A step does not end before its agent answers, and the request is repeated |
| The agent died between its intent and the stop | A stop inside the undo, which also runs after a failed application | The restarted agent applies the step before it undoes it |
| Both died before the effect was logged | Inferring it from the node's version, whose report can follow the heal | The agent's logged resolution confirms the effect |
| Coverage looked for load at a step's planned time, although a step waits for the previous one | | It uses the logged start |

A fault that may stop a node now also waits for the reply to a started step on that node, so the step's stop stays clean.

**The test was also wrong.** Its helper waits for one effective fault more than a verdict needs, because a further fault can become due before a stop. With three faults, that means all three under load. But the workers die with the agent in the second step, and lose up to a second of their counts. The test now waits only for committing windows. It still requires exit code 0, and now also an effect of each step.

**Still open.** A step whose machine reboots before the stop, or is lost, has no effect. The results show the node's old version.

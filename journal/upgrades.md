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

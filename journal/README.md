# Design decisions

Each file has one decision: the problem, the options with their figures, and what failed. The figures are those of their day; [Performance](../docs/performance.md) has the current ones. [bugs/](bugs) has the causes of past bugs.

## Recording

- [Baseline](baseline.md)
- [Batch format and the cost of compaction](batch-format.md)
- [Segment format: compression against decode speed](segment-format.md)
- [Recorder protocol](recorder-protocol.md)
- [Recorder storage and speed](recorder-storage.md)
- [Replacing a lost recorder](recorder-replacement.md)
- [Tail latency of acknowledgements](recorder-latency.md)
- [Overload and the cost of a message on one-core recorders](recorder-overload.md)
- [Relays and adaptive lookahead](relays.md)
- [Assembling a history from damaged copies](history-copies.md)
- [One timeline from many recorder clocks](real-time-timeline.md)
- [Authentication and framing](transport.md)

## Workload and final sweep

- [Key layout](key-layout.md)
- [Workload shapes](workload-shapes.md)
- [Lookahead against waiting for each invocation](lookahead.md)
- [Worker threads: a lock convoy and too many wake-ups](worker-threads.md)
- [The CPU time of a transaction](transaction-cost.md)
- [Telling a stale sweep from a lost write](final-sweep.md)
- [One state machine for each cluster's end of run](cluster-sweep.md)
- [Telling loss from lag on every node](durability.md)
- [Digests in the final sweep](sweep-digests.md)
- [The speed of the final sweep](sweep-speed.md)
- [A reader beside each node](node-readers.md)
- [Hashing equal replies once](equal-replies.md)
- [The sweep on real databases](bulk-reads.md)
- [A key that cannot be read ends no other read](unreadable-keys.md)
- [The coordinator's and the workers' part of the time to the verdict](time-to-verdict.md)
- [Where the time goes](where-the-time-goes.md)

## Checker and proofs

- [Inference and memory in the checker](checker-inference.md)
- [Cycle search and minimization](checker-search.md)
- [Throughput of the cold check](checker-throughput.md)
- [Active keys, retired keys and the page cache](key-state.md)
- [Many live keys, and histories without final reads](key-ordered-batches.md)
- [Proving cycles that span a history](long-cycles.md)
- [What a read proves under read-uncommitted](dirty-reads.md)
- [Predicate edges](predicate-edges.md)
- [Counting anomalies, and a verdict for each cluster](anomaly-counts.md)
- [The check's memory limit](memory-limit.md)
- [Start-up time of `check`](check-start-up.md)
- [From the end of the sweep to the verdict](live-check.md)
- [The live checker's rate, and its last second](live-throughput.md)
- [A cell's verdict on one core](cell-verdict.md)
- [How a live checker reads the history](network-checker.md)
- [Proofs](proofs.md)
- [A second verifier, from the format's page](standalone-verifier.md)
- [Reading Jepsen files](jepsen-reader.md)
- [Exporting without inventing order](jepsen-export.md)

## Processes and faults

- [A module for what the agent and the run model share](core-module.md)
- [A node's processes: declared, and under a subreaper](process-supervision.md)
- [Stopping a server under a wrapper (replaced)](stop-rule.md)
- [Following logs](log-following.md)
- [The fault log](fault-log.md)
- [Kinds of fault](fault-types.md)
- [Applying a fault on time](fault-lateness.md)
- [Faults on a cluster that is recovering](fault-recovery.md)
- [When a fault is healed, and when a run gives up](healed-faults.md)
- [Partitions between nodes that share a machine](partitions.md)
- [Clock offsets for packed nodes](clock-offsets.md)
- [Volumes for power loss and disk faults](volumes.md)
- [Removing and wiping nodes](membership-faults.md)
- [Delay and bandwidth](slow-links.md)
- [Rolling upgrades](upgrades.md)

## Runs, fleets and outcomes

- [The coordinator's structure](coordinator.md)
- [Start-up time of `run`](run-start-up.md)
- [One timeline for each node](node-timeline.md)
- [Measuring a run's coverage](run-coverage.md)
- [Lost machines, and work that moves](lost-machines.md)
- [Late losses, hung starts and compressed logs](late-losses-and-hung-starts.md)
- [Agents that are cut off with a replaced coordinator](cut-off-agents.md)
- [A standby that is cut off](cut-off-standby.md)
- [Many clusters in one run](many-clusters.md)
- [Cells](cells.md)
- [Packing machines: processes, cells, agents and the coordinator](placement.md)
- [What saturates on a fleet](fleet-scale.md)
- [Telling a failed JVM from an invalid history](launcher-exit-codes.md)

## Results

- [One record for results.json](typed-results.md)
- [Incidents](incidents.md)
- [Known anomalies](known-anomalies.md)
- [A bundle for the database's developer](explain.md)
- [Campaigns, comparisons and shrinking](campaigns.md)
- [The HTML report](report.md)
- [One report for a run with cells](merged-report.md)

## Databases and plugins

- [What a plugin may assume about its database](plugin-contracts.md)
- [The external protocol](external-protocol.md)
- [Commands are not stored with a run](command-text.md)
- [Finding a plugin's mistakes](conformance.md)
- [Reproducing the known bugs of real databases](real-databases.md)
- [The hunt](hunt.md)
- [Queries and pauses in the databases](database-queries.md)
- [Galera stalls without a fault](galera-stall.md)
- [Reference store: deliberate bugs](reference-bugs.md)
- [Reference store: the commit path](reference-replication.md)
- [Reference store: storage and catch-up](reference-storage.md)
- [Reference store: old and empty disks](reference-recovery.md)
- [Reference store: a thousand client processes](reference-many-clients.md)
- [Reference store: one-core nodes and many client processes](reference-one-core.md)
- [Reference clusters on packed one-core machines](packed-machines.md)
- [Credentials of the nodes that a run starts](run-credentials.md)

## Testing and measuring

- [Running the modules' tests concurrently](continuous-integration.md)
- [System tests on a loaded machine](test-reliability.md)
- [The brute-force oracle](oracle.md)
- [Simulating whole runs](run-simulator.md)
- [Seeds on which the product and the oracle disagreed](oracle-errors.md)
- [Auditing the promises](audit.md)
- [Counting a fleet run independently](independent-count.md)
- [The history generator](history-generator.md)
- [What the fixes cost](cost-of-fixes.md)
- [Past measurements](past-measurements.md)
- [Open defects](open-outcome-defects.md)

# A replaced worker process kept running, so the run exceeded its rate

**Found by** an independent test of the recording, as a suspicion about a dead agent. That case holds, because the process exits with its agent.

**How it showed.** The link between the coordinator and one of two worker machines was cut. A run of 60 s at a `rate` of 100 ran 8,879 transactions.

**Cause.** The unreachable process could still record, and ran until the workload's end. Its replacement ran too, and made up for transactions that had not been missed.

**Fix.** If the agent is away but its machine answers, the replacement does not catch up, not even for its own start-up, and the recorders close the old stream after its first committed append. A successor closes the stream of each process that a predecessor has moved away from.

**Test.** `OrphanedWorkerScenarioTest`.

**Limit.** Both processes run until that append is reported, which takes about a second. Closing the stream earlier would end the only load if the replacement cannot commit.

**Cost.** If the agent has died instead, its share of about `timeouts.agent` is not made up. The old process's last completions are indeterminate.

# `heal` sealed a run unswept while another process had a node's port

**Found by** an independent test of the operator's tools.

**How it showed.** `heal` advised to stop the other process, but sealed the history as `unknown`. A second `heal` then did nothing, although the node's data was intact.

**Cause.** Only a lack of recorders, workers or a checker counted as preventing a sweep.

**Fix.** The agent refuses such a start with the reason `PORT_IN_USE`. A sweep that fails while a node of its cluster has that refusal leaves the history unsealed.

**Test.** `RunScenarioTest.healRepeatsASweepThatForeignListenersPrevented`.

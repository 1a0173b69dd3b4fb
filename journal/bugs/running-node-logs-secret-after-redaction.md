# A node that keeps running put a secret into the collected logs

**Found by** reading, during the [fix for slow redaction](slow-redaction-leaks-secret.md), and reproduced once on a fleet.

**How it shows.** With `--leave-db-running`, three nodes printed the password every 10 ms. All three logs in the run directory had it. By reading, a run that ends unsealed does the same, because it also leaves its nodes running.

**Cause.** The agent redacts a node's output in place when the run ends. The node appends to that file, and the agent later serves all of it.

**Fix.** The agent stores the length of the redacted text, and serves only that prefix. Redaction by the coordinator would not suffice, because it does not know the secrets in an agent's local options.

**Test.** `RunningNodeLogTest.secretThatIsLoggedAfterTheRunIsNotServed`.

**Cost.** The collected log lacks what a running node logs after the run's end.

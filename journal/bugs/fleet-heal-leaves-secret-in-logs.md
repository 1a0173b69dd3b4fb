# A fleet's `heal` left a secret in the node logs

**Found by** an independent test of the operator's tools.

**How it showed.** After `--leave-db-running` and `heal`, a password that the nodes logged in their shutdown stayed on their machines.

**Cause.** `heal` opened the run without its secrets, and the agents took it for a run that has none.

**Fix.** `heal` sends the secrets. An agent that does not get them notices that [by their digests](clean-up-leaves-secret-in-logs.md), and deletes the logs. `EndCellRun` carries them too. Until it did, `heal` deleted the logs of a run with cells.

**Test.** `CellRunTest.stopInTheStandbysDirectoryEndsTheRunAndHealRedactsTheLogs`, `FleetRunTest.healRedactsWhatANodeHasLoggedSinceTheRunEnded` and `AgentRecoveryTest.runThatIsResumedWithoutItsSecretLeavesItInNoLog`.

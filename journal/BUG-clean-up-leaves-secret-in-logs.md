# A clean-up left a secret in the node logs

**Found by** an independent tester of the operator's tools.

**How it showed.** After `heal --clean-up-only`, or `heal` of a run with `--leave-db-running`, the node's logs held its password.

**Cause.** A run that is reopened from disk has no secrets. Listing its log files then failed, and they stayed as they were.

**Fix.** `heal` gives a local run its secrets again. Where they are unknown, the unredacted logs are deleted.

**Test.** `SecretsTest.cleanUpLeavesNoSecretInTheLogs`.

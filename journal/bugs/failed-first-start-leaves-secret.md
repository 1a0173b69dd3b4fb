# A failed first start left a secret in the node's log

**Found by** reading.

**How it showed.** An initialization command printed its password and failed. The password stayed in `logs/n1.log`.

**Cause.** The end of a run redacted only the logs of nodes with a process record.

**Fix.** It also redacts those of every node in `PendingRedactions`, which a node enters before its first command.

**Test.** `SecretsTest.failedInitializationLeavesNoSecretAndNoDigest`.

# A clean-up left a secret in the node logs

**Found by** an independent test of the operator's tools.

**How it showed.** After `heal --clean-up-only`, or `heal` of a run with `--leave-db-running`, the node's logs held its password.

**Cause.** A run that is reopened from disk has no secrets. Listing its log files then failed, and they stayed as they were.

**Fix.** `heal` gives a local run its secrets again. Where they are unknown, the unredacted logs are deleted. An independent review then showed that one edited local option dropped all of them, and with them the passwords in the commands. Now only the changed option is dropped.

`heal` knows only the present value of a secret, so a former one stayed in the logs. After an edit of the start command, nothing at all was redacted, because the plugin no longer named the logs. Before a node's first command, the agent now stores the logs' names and a salted 24-bit digest of each secret. If a digest matches no known secret, it deletes the logs.

**Cost.** A digest helps to guess its secret. So only the agent's user can read the file, and it is deleted once the run has no process left.

**Test.** `SecretsTest`: `cleanUpLeavesNoSecretInTheLogs`, `cleanUpRedactsACommandsPasswordAfterAnotherOptionHasChanged`, `cleanUpLeavesNoFormerValueOfASecretInTheLogs` and `cleanUpLeavesNoSecretInTheLogsAfterTheStartCommandHasChanged`.

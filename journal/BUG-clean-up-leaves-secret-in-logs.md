# A clean-up left a secret in the node logs

**Found by** an independent tester of the operator's tools.

**How it showed.** After `heal --clean-up-only`, or `heal` of a run with `--leave-db-running`, the node's logs held its password.

**Cause.** A run that is reopened from disk has no secrets. Listing its log files then failed, and they stayed as they were.

**Fix.** `heal` gives a local run its secrets again. Where they are unknown, the unredacted logs are deleted. An independent reviewer then showed that one edited local option dropped all of them, and with them the passwords in the commands. Now only the changed option is dropped.

**Still open.** `heal` knows only the present value of a secret. If that was changed, or the command that held it was edited or lost, the former value stays in the logs. Detecting this needs a stored digest of the secret, which would help to guess it.

**Test.** `SecretsTest.cleanUpLeavesNoSecretInTheLogs` and `cleanUpRedactsACommandsPasswordAfterAnotherOptionHasChanged`. `cleanUpLeavesNoFormerValueOfASecretInTheLogs` is expected to fail.

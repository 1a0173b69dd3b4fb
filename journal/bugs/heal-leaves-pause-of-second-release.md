# `heal` did not resume a node that the second release had paused

**Found by** one earlier sighting, and reproduced with a fleet of 052ded1.

**How it showed.** The coordinator and the agent were killed during a pause, and both were upgraded. The new agent logged the fault as healed, but the node stayed suspended and `heal` kept waiting for it. The agent's own restart of the recorder also failed, with a `NullPointerException`.

**Cause.** That release's record of a process has one `faultId` instead of `faultIds`, so no fault seemed to hold the node. Its record of a recorder has no addresses.

**Fix.** `ProcessRecordUpgrade` supplies both fields. Such a run has no marker, so `heal` still waits for `timeouts.recovery`, and then seals it without a sweep.

**Test.** `ProcessRecordUpgradeTest`.

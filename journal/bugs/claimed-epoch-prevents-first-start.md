# A successor's claim prevented the recorders' first start

**Found by** a run of a fleet under random failures.

**How it showed.** A recorder's machine was destroyed and the coordinator killed before the recorders had formed. The successor never used the spare, and the run ended `unknown` without a transaction.

**Cause.** A successor claims an epoch at once. The waiting recorders reported that claim in their status, and `RecorderReplacer` took it as proof that records may exist, so it refused the move. The whole-run simulator reports only granted epochs.

**Fix.** A recorder reports epoch 0 until it knows that a majority has completed the first start. No epoch can be granted before that.

**Test.** `FirstStartTest`.

# `heal` could only repeat an expired `timeouts.check`

**Found by** an independent test of the operator's tools.

**How it showed.** `timeouts.check` expired in the sweep. The advised `heal` expired in the same way, and blamed the recorders. It silently ignored `--set timeouts.check=5m`, so the run could never get a verdict.

**Cause.** `heal` resumed with the stored configuration, and took only local options from `--set`.

**Fix.** `heal --set timeouts.check=DURATION` replaces that timeout in the run's manifest, and `heal` advises it. Other keys get a warning. They are not refused, because a script may repeat all of the run's `--set` options, and its faults must still be healed.

**Test.** `CheckTimeoutTest.healFinishesTheRunWithALongerCheckTimeout`. It has one machine; no test covers a run with cells.

**Cost.** The configuration in the history keeps the run's original `timeouts.check`.

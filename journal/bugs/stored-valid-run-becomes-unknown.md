# A stored valid run checked as unknown

**Found by** an independent test of upgrades, in the fix that [keeps skips from emptying a plan](one-effective-fault-passes.md).

**How it showed.** A valid run of the previous release, whose only partition had been skipped, exited 2 under `check`.

**Cause.** The new floors on faults and windows applied to every log.

**Fix.** A run's first record has `rulesVersion`. Logs without it are judged without those floors.

**Test.** `CheckOutcomeTest.storedRunIsJudgedWithoutTheFloorsThatItsReleaseLacked`.

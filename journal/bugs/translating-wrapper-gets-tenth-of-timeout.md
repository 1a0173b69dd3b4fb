# A server that only its wrapper can stop got a tenth of the timeout

**Found by** an independent test of the fix for [wrappers' traps](clean-stop-signals-wrapper-after-server-exit.md), which caused it.

**How it showed.** A server handled SIGTERM without exiting, and its wrapper's trap stopped it with SIGUSR1 in 3 s. It was killed for exceeding 20 s, and the run exited with 4.

**Cause.** The wrapper got the signal only after 90% of the timeout, so that its exit would not lose the server's code.

**Fix.** The wrapper of a server that ignores the signal gets it at once. Otherwise it gets it after the timeout, while the server is suspended. The timeout starts again, and the server resumes once another signal is pending for it. A first version waited only 5 s, and gave up at a forwarded SIGTERM. An independent test of stops showed that this killed a correct PostgreSQL under a trap that `sleep 10` deferred, and under one that sent SIGTERM and then SIGINT.

**Test.** `CleanStopTest`: `serverThatOnlyItsWrapperCanStopGetsTheWholeTimeout`, `wrapperThatTranslatesTheSignalLateStopsCleanly` and `wrapperThatForwardsTheSignalBeforeItTranslatesItStopsCleanly`, with the control `serverThatHangsAfterATranslatedSignalExceedsTheTimeout`.

**Cost.** Such a stop takes longer than the timeout. [Cases 3 and 4](../stop-rule.md#cases-that-look-the-same-from-outside) are new: `slowServerUnderATranslatingWrapperExceedsTheTimeout` and `serverThatItsWrapperStopsWithoutASignalStopsCleanly` are expected to fail.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.

# A server that only its wrapper can stop got a tenth of the timeout

**Found by** an independent tester of the fix for [wrappers' traps](BUG-clean-stop-signals-wrapper-after-server-exit.md), which caused it.

**How it showed.** A server handled SIGTERM without exiting, and its wrapper's trap stopped it with SIGUSR1 in 3 s. It was killed for exceeding 20 s, and the run exited with 4.

**Cause.** The wrapper got the signal only after 90% of the timeout, so that its exit would not lose the server's code.

**Fix.** Since Linux 6.15 that code [cannot be lost](BUG-slow-stop-under-trap-wrapper-is-unknown.md), so there the wrapper gets the signal after half of the timeout.

**Test.** `CleanStopTest.serverThatOnlyItsWrapperCanStopGetsHalfOfTheTimeout`.

**Open.** Such a server fails if it needs more than that half, or more than a tenth on an older kernel. The agent cannot tell it from a slow one, so counting the timeout from the wrapper's signal would let slow stops pass. A longer stop timeout avoids it. `serverThatOnlyItsWrapperCanStopGetsTheWholeTimeout` is expected to fail.

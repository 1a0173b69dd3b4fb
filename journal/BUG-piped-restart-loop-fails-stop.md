# A correct server in a piped restart loop fails its stop (open)

**Found by** an independent tester of [the stop rule](stop-rule.md), which caused it.

**How it showed.** Under `while :; do server; sleep 1; done | tee log`, a correct server with a shutdown of 6 s and a stop timeout of 20 s gave exit code 4.

**Cause.** The loop runs in a subshell, and only the root gets the signal after the server's exit. The loop starts further servers. The last one counts as a remaining process, and has only the rest of the first timeout.

**Fix.** None yet. The rule stays, because its predecessor passed failed stops. Signalling every wrapper before it resumes, and moving the deadline after each new server, have not been tried.

**Test.** `CleanStopTest.serverThatAPipedLoopRestartsGetsItsOwnTimeout` is expected to fail.

# A restart killed a child during its clean shutdown

**Found by** an independent test.

**How it showed.** A server passed SIGTERM on to its storage process and exited. The agent killed that process before it had saved, so a correct database was invalid with `lost-write`, and `node-exits` passed.

**Cause.** `CleanStop` waited only for the listening processes and the root.

**Fix.** Other processes of the node get 1 s, then SIGTERM, and the rest of the stop timeout. One that has to be killed makes the stop a timeout. A node with an idle helper process takes 1 s longer to stop.

**Test.** `WrappedNodeTest`: `restartLetsAChildThatOutlivesTheServerFinishItsShutdown` and `restartThatHasToKillAChildIsNotClean`.

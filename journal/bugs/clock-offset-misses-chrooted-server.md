# A clock offset missed a server after `chroot`

**Found by** an independent test of the faults.

**How it showed.** The offset counted as effective, but the server's clock did not move.

**Cause.** The library reopens the offset file by its path. The agent accepted a mapping from before the `chroot`, and probed under its own root.

**Fix.** The offset's directory must exist under the server's root. Otherwise the fault is without effect, and says why.

**Test.** `WrappedNodeTest.clockOffsetHasAnEffectOnlyIfTheServerReadsTheClockThroughTheLibrary`.

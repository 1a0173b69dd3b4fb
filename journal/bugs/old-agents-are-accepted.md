# Agents of the previous release were accepted

**Found by** an independent test of upgrades, before the changed messages were released.

**How it showed.** A new coordinator ran its whole workload with old agents, and exited 255 in the sweep.

**Cause.** The fixes of the sweep and of the fencing changed messages, but not the protocol's version.

**Fix.** The handshake says `isoproof/4`, so the run is refused at its start.

**Test.** `WireFrames` pins the version for the transport's tests.

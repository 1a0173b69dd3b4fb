# `heal` called a stalled replica's data another run's

**Found by** an independent reviewer, by reading. A scenario already had the case.

**How it showed.** A replica stalled before it applied the marker. The reason said that its data was not this run's.

**Cause.** The message did not look at the other nodes.

**Fix.** If another node has the marker, the reason names both explanations. The outcome stays `unknown`: a stalled replica and a replaced one return the same empty list, and the sweep's appends may go through any node, so sweeping could write to foreign data or prove a false loss.

**Test.** `SweepScenarioTest.healDoesNotSweepANodeThatStalledBeforeTheMarker`.

# The simulator's oracle excused more than the documents do

**Found by** an independent review of the tests, who read the oracle.

| Excuse | Now |
|---|---|
| With a long failure and any second one, `unknown` was always accepted, and most oracles were skipped | Removed. Every run that starts its workload must end sealed, at the latest after `heal`, and pass all oracles |
| An unsealed `unknown` did not have to report the faults in effect as stuck | Removed |
| Any failure or fixed fault anywhere in a run excused every skipped, late or ineffective fault | A skip needs a node of its cluster that was not ready and not long lost, or a failure within 5 s that can delay that cluster's heal. Lateness and effect are checked unless a failure or a fixed fault is within 5 s |
| After a coordinator's hang or partition, a heal or a hidden agent, a node could be logged as `up` while down for any time | The error is bounded by the overlap with that failure, plus the pause of the plan's clock |

**What they hid.** One defect: [overtaken-open-request-drops-epoch.md](overtaken-open-request-drops-epoch.md). The oracle also needed to know that a node which exits in the tick of a power loss has no interruption.

A run may still need `heal` if a scheduled fault hits one recorder within 7 s of another's long failure, because the majority is then down.

**Still open.** `ExpectedCoverage` takes the skips from the log, without their time limit. Random schedules last at most 24 s, and the limit is 140 s, so only scenarios reach it. Each logged skip is now checked against the truth.

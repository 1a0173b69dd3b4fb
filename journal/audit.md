# Auditing the promises

## Problem

Most tests compare the history with what the recorders stored, so an error that both share goes unnoticed. The audit needs evidence from outside the recording path. It was written separately from the code that it checks.

## Options

| Question | Options | Choice |
|---|---|---|
| Where to observe clients | A proxy in front of the database, or a wrapping plugin | The plugin. It needs no knowledge of the wire protocol, and its call ID reaches the history as the database transaction ID |
| Which completions were acknowledged | The workers' own counts, or inference | Inference. If call i + lookahead + 1 started, the completion of call i was recorded. The counts come from the code under test |
| Whether the intent precedes the effect | Compare timestamps, or hold the step open | Pause a majority for longer than a fault period. A poll every 50 ms cannot order events that are 1 ms apart |

## Planted defects

Each was compiled into a copy of the product and run once under the short form, with seed 1.

| Defect | Reported as |
|---|---|
| A worker does not wait for its invocation's acknowledgement | P1, 2,503 violations |
| One recorder's acknowledgement counts as a majority | P1, 598 |
| A worker keeps its process after an indeterminate result | P2, 48 |
| A transaction's latest end is the sample before it | P3, 3,679 |
| A fault is applied without waiting for its record | P4, 2 |
| The reader reports no gap | P5: `valid` without a segment |

The audit first asserted the run's exit code, which hid the broken promise behind `garbage-read` or "no checker finished". It now checks the promises first.

## Findings

Single failures showed no violation. Both wrong verdicts needed an outage of all processes, and both were suspected from reading the code before any check covered them.

1. **A database that lost all its data was valid**, with 1,636 of 1,642 appends unread. No message chain crosses the outage, so no append provably preceded the sweep, and the checker dropped them silently. The first fix gave `unknown`. [Relayed readings](real-time-timeline.md#crossing-an-outage-of-all-processes) now prove the loss.
2. **The sweep skipped 278 keys.** Recorders saved their invocation counts every 30 s and otherwise relearned them from live workers. Without those, the total fell, and the sweep derives its keys from the total.
3. **Low disk space always gave `unknown`.** The coordinator skipped the sweep, although recorders accept batches for seven eighths of the remaining space. The test had been changed to expect that; it expects a valid run again.

## Wrong guesses

- The audit took a thread for a worker. The commit probe and the sweep's marker are two sessions on one thread, which looked like a worker that changes process. Identifying a probe by its client was wrong too, because an aborted probe reconnects. Probes are now exempt from that one check.
- It counted each stopped node as a pause. A crash also stops the process tree before it kills it. An effect now needs a matching fault that was not yet healed.
- A false `lost-write` was expected from `long-fork` with a lag of 2 s and `timeouts.settle: 1ms`. Three runs were valid: the sweep's rereads waited out the lag.
- Killing the coordinator or the agent during the seal, or the coordinator after the check, was expected to lose the verdict. All three runs ended valid.
- The minimality check first tried one `wr`, `rw` or process chord at a time. That is weaker than the proof format's definition: it missed `ww`, `snapshot-ww` and real-time chords and cycles of several chords, and let any quoted read exempt a key. It now derives every edge of the definition and enumerates the shorter cycles. A second reading found it weaker in one respect: it takes process edges from the proof's own process IDs and ranks, as the format does, so a proof that misquoted them could hide a chord. The audit now compares both with the history, whose processes P2 ties to the workers.

# The coordinator's and the workers' part of the time to the verdict

## Problem

A night of 14.2 million keys spent 17 s between its last transaction and the final check, of a budget of 15 s that includes that check.
The loss of a machine may cost another 15 s. Nobody had measured that for every instant of the loss.

| Phase | That night, s | Roofline, s | What sets the roofline |
|---|---|---|---|
| Heal | 0.24 | 0.16 | Two clock samples after the last transaction |
| Settle | 6.9 | 2.2 | The probe with its two clock samples, and `timeouts.settle`. The checker's digests must fit into it |
| Sweep | 6.5 | 1.4 to 3.3 | 50 CPU s on 36 database cores; 1.8 GB into four worker machines, if each receives 140 MB/s |
| Rereads | 2.6 | Under 0.1 | One query, if the checker has kept up with the sweep |
| Stop | 0.6 | The nodes' shutdown | |
| Seal | 0.3 | Under 0.1 | Two rounds of fsync on a majority |

## Changes

All measurements are from a shared 32-core machine with a load average of 40 to 110, or in virtual time.

| Change | Its own gain |
|---|---|
| The reference plugin decodes a pinned read on the session's thread, from an array. One event loop had decoded every list of a process, through a buffer that checks each byte | That thread's CPU time for 3.5 million keys fell from at least 2.7 s to 1.0 s. `bin/benchmark sweep --transactions 120m`, alternately: 11.7, 9.0 and 9.8 s before; 4.8, 3.7 and 4.1 s after. The later build also had the recorders' credits |
| The invocation total comes with the stream lengths from a majority. It had taken up to two status polls, and a poll waits 2 s for a dead recorder | Simulated, with a dead recorder: up to 4 s more than a run without a failure before, and none after |
| The digests are requested when the workers are idle, instead of after the probe | Not timed. The checker starts one probe earlier, about 0.2 s |
| The sweep waits for the digests for `timeouts.check` instead of 10 s | Not timed. The listing waits for the same checker anyway, and lists would give it 33 s more work on one core (journal/sweep-digests.md) |
| `timeouts.reread` starts at the end of the reads, instead of at the end of the first reread | Simulated, with a listing of 40 s: the rereads end within 45 s instead of after 70 s |
| After the workload, a standby takes over after 4 s without an answer or a reset. Its 12 s had been 16, because each request takes 5 s to fail | 12 s. See the next section |
| A successor decodes only the last of consecutive samples | Up to 1.3 s: the time to decode 7,200 samples, or 14 MB, on one cold core |
| The checker keeps the records that its warm-ups have decoded, and no longer hashes all of them to remove duplicates | Up to 0.4 s: the time for both on one warm core. The outcome takes 0.02 s, and the report 0.25 s |
| The event loop's tick is 2 ms instead of 20 ms after the workload | Below the noise. Default local runs, in pairs and with all changes: 5.3, 5.0 and 4.7 s before; 4.4, 4.6 and 5.1 s after |

## A machine fails near the end

`TimeToVerdictScenarioTest` fails a machine at each second around the end, with the default timeouts. It assumes 5 s of reads, 1 s for each query and for the final check, and 2 s to read the log.
These are the longest times from the planned end to the results, in seconds. The first two columns have event loop ticks that end up to 300 ms late, and the first assumes 3 s for the log.

| Lost machine | Before | After | After, with ticks up to 50 ms late |
|---|---|---|---|
| A checker's | 13.3 | 13.1 | 10.8 |
| Both checkers', without the replay | 17.4 | 16.6 | 13.9 |
| A recorder's | 16.3 | 12.5 | 11.2 |
| A worker's | 19.7 | 19.1 | 17.6 |
| A node's | 29.9 | 29.0 | 26.6 |
| The coordinator's | 45.1 | 29.9 | 27.8 |

A node's machine costs `timeouts.agent`, because only a lost one is exempt. A successor repeats the whole sweep, so each second of reads beyond the assumed five counts twice there.

## A resumed night

A night of 17.5 million keys, which was stopped and resumed 10 minutes before its end, took 28.9 s on a fleet at `f7209e18`: heal 0.3, settle 3.6, sweep 14.7, rereads 5.5, stop 0.6, seal 0.1 and check 4.1.
It had 12,081 sweep transactions where about 8,400 were expected, so some millions of keys were probably recorded as lists.

The suspected cause is the stop. It cancels about 20,000 invocations, so the hottest keys retire unused, and the next process skipped their retirement reads. A key that the checker has never seen makes its whole range differ.
A process now starts its retirement reads earlier. The cause is not proven, and the gain is not measured. The other candidate is the limit of 400,000 excluded keys, which the coordinator's message about the digests now shows.

## What was rejected

- **Recording the next range's invocation while a range is read.** On paper, the wait for an acknowledgement is 40% of a range's time on a fleet. In six alternating pairs it won three and lost three. With 10 ms of injected delay, it took 8.4, 7.0 and 8.0 s against 9.0, 12.0 and 5.8 s. The machine's load hid any gain, so it was not kept. It needs a quiet fleet.
- **A short takeover delay for every failure.** A coordinator that has only crashed is restarted on its own machine, where its user waits for the results. So only silence shortens the delay.
- **Reading older keys while the database settles.** It would hide most of the sweep, but a rollback in that time would go unseen.
- **Digests before the end of the workload.** Keys that start later would be in most ranges, and would have to be predicted.
- **A binary encoding of the digests.** Their 1.1 MB of JSON costs all four hops together under 0.8 s on one contended core.

**Wrong guess:** that the sweep was limited by the store or the network. The workers' total CPU time looked harmless, and only the time of each thread showed the limit.

One scenario test failed after its random draws had shifted. The simulated worker counted its own indeterminate attempt as a revealed append, which the real worker does not. The model was corrected, and the test is unchanged.

## Four ends of one preloaded night

A real night on `67d96ba` was killed at 402 million transactions, and each agent's directory was copied with hard links. For each attempt, the copies were restored, new agents started, and
`isoproof coordinator RUN` took the run over with a longer `duration` in `run.json`. When the checkers had caught up, `isoproof stop` ended it. An attempt takes 12 minutes, nearly all for that catch-up.
These runs have 452 to 462 million transactions and an outage of all processes, so they are harder than a plain night.

| Commit | Total | Settle | Sweep | Rereads | Check | Note |
|---|---|---|---|---|---|---|
| `f7209e1` | 28.9 s | 3.6 | 14.7 | 5.5 | 4.1 | |
| `c8d477a` | 42.2 s | 4.5 | 15.9 | 15.9 | 4.9 | With a profiler on the checkers |
| `a2531e5` | 27.7 s | 3.6 | 15.7 | 5.0 | 2.5 | Digests for 7,538 of 7,853 ranges, with 116,004 excluded keys |
| `fe0d54c` | 33.1 s | 4.1 | 15.8 | 8.7 | 3.5 | A node's machine had vanished 10 minutes earlier |

**Neither guess about the lists was confirmed.** Reading the keys that retired before a restart, and leaving out the keys of open invocations, each left the sweep at 15.7 s and about 12,000 transactions. The limit on excluded keys is not reached.

In the last attempt, `vmstat` showed nodes and workers busy for the sweep's first 3 s and then 80 to 95% idle. Meanwhile the recorders were 50 to 100% busy and each read about 20 MB/s from disk, and both checkers were saturated.
So the recording of lists, not the database, paces the other 12 s. Next: count the ranges that differ from their digests, and print why the first few do.

## Above the checker's rate

With six clusters and no rate limit, the verdict took 12.7 s at 318,000 a second on `f7209e1`, 188 s at 350,000 on `e3e2ab4`, and 21.6 s at 250,000 on `fe0d54c`, where another job shared a node's machine.
In the slow run the checker fell 61 s behind. It then spent 69 s on the rereads and 45 s on the last check, which the backlog does not explain. That is not profiled.

## An uninterrupted night

On `f7209e1`, a night of 364 million with an early anomaly took 11.9 s, with a sweep of 4.1 s. The same build took 14.7 s for the sweep of the resumed night.
So the lists come from something in that history: the stop of all processes, the checkers' late start, or its 17.5 million keys.

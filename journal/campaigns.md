# Campaigns, comparisons and shrinking

## Problem

A night of several versions and seeds was a shell loop. It had no common result, a kill lost its place and left its run going, and a smaller
reproduction meant editing `schedule.yaml` by hand.

## Campaigns

Options marked "tried" were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| The same command after a finished campaign | A new campaign in the same directory, which gives the index of all nights | Printing the old result: a cron job would pass forever. Refusing: a kill just after the end would turn a result into 254 |
| What may be resumed | The same files, overrides, label and count | Any unfinished campaign: one result would mix two builds |
| The record | `campaign.json` has a summary of each run, stored before the run starts | Reading the run directories, which retention deletes |
| Passing a combination | `--set`, sent on the child's standard input | The command line, where other users read local options. `--combination N`, whose replay command changes its meaning with the file |
| The parent's death | The end of that input ends the child's workload | Killing the child, as the launcher script does: a fleet's run and one without a namespace would keep their nodes |
| An interrupted run | Repeated, unless it found something | Counting it: every resumed campaign would be `unknown`. Always repeating it, which discards a proof |
| A hung run | Kill the launcher, the supervisor and the coordinator, then heal | Killing the tree, which crashes all nodes at once and can lose writes |
| Detecting it | No status for 5 minutes, or the sum of the timeouts | The sum alone (tried): 76 minutes for a run of 60 s |
| Retention | Keep the latest campaign's first run of each outcome and type | Keeping all of its failures (tried): a test that always fails fills the disk |
| A matrix key without effect | Refused if all its values parse to the same test | Trusting `--set` (tried), which ignores a key inside a list, so the page named values that no run had |

With SIGSTOP on all three control processes of a PostgreSQL run whose node was paused, the campaign killed them after 316 s, healed the run
to `unknown`, and went on. No process was left.

`--dry-run` printed nothing once a file had a secret: validating a plugin's options redirected standard output to the redacted standard error,
and never restored it. `isoproof run --dry-run` had the same defect.

## Comparisons

Versions and options are what a comparison is about, so they may differ. The plugin, the models, `durability`, the shapes and the kinds of fault decide
what can be found, so they may not. Rates and latencies never decide the exit code: two PostgreSQL versions on one shared machine differed
by 6% in rate and 22% in median latency while its load varied.

`results.json` had no latency. It now has the median of each second's percentiles, because the samples' percentiles cannot be merged.

`examples/postgresql-matrix.yaml` with three seeds took 5 min 28 s, two runs at a time. PostgreSQL 12.3 at SERIALIZABLE had `G2-item` in all three runs and `G2` in two. The
other nine runs were valid.

## Shrinking

Delta debugging assumes a deterministic and cheap test. Here a run takes over a minute, 30 s of it `timeouts.reread`, and may miss. So the search starts from the
incident's fault instead of bisecting, and spends its runs on repetition: three for each variant, and three more for the last.

All figures are from five MongoDB 8.0 nodes with `w: 1`, 100 s, `rate: 500` and eight planned partitions, crashes and pauses of the primary, with `--jobs 3`. They
were measured on 17 cores of a shared machine at a load average of 90 to 140, where a batch took about 90 s. Only the last search ended before the default limit of 10 minutes cut it short. Seeds 93101 and 93103
skipped one of their faults. The five further runs had five different seeds.

| Seed | Time | Result, each one partition of 3 nodes | Its runs with `lost-write` | Five further runs |
|---|---|---|---|---|
| 93100 | 8 min 58 s | `index`, 10 s | 6 of 6 | Not run |
| 93101 | 9 min 27 s | `long`, 17 s | 3 of 3 | 5 |
| 93102 | 9 min 7 s | `random`, 12 s | 6 of 6 | 5 |
| 93103 | 8 min 42 s | `standard`, 11 s | 6 of 6 | 5 |

In each, the first batch already gave one fault and at most 17 s.

The first version, which the first two rows used, shortened the margins around the fault to 3 s, and then also halved the fault. For 93101 the first step showed the loss in 1 of 3 runs. The second
contains the first, and passed 3 of 3 by chance. Its confirmation had 2 of 3, so the result was the variant before both. A rejected reduction
is now part of no later variant.

The shape that remains is one that suffices, and not a cause: each seed kept another.

## Left open

- `shrink` does not reduce workers or the rate, keeps only anomalies and not failed health checks, and cannot be resumed.
- Three runs separate a variant that nearly always fails from one that rarely does, and little else. An anomaly that needs an hour needs a limit of many hours.
- A comparison has no test of significance.

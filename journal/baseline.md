# Baseline

The tag `baseline` is commit `4670808140c88aec624f651e685107dfca1f242a`, the first on which the whole job ran, locally and on a fleet. Later versions are measured against it. If a clone lacks the tag, `git tag baseline 4670808` restores it.

Checked on a fresh clone of that commit, on a 32-core machine at a load average near 70:

| Command | Result |
|---|---|
| `bin/isoproof run --duration 30s --seed N`, N = 1 to 10 | Exit 0 each time; 4 or 5 faults of all four kinds, all healed; no process left |
| `run --duration 60s --seed 1 --bug lost-update` | Exit 1: `lost-update`, `G-single-item`, `incompatible-order` |
| `--bug read-skew` | Exit 1: `G-single-item`, also with `-process` and `-realtime` |
| `--bug long-fork` | Exit 1: `G-nonadjacent-item` |
| `--bug dirty-read` | Exit 1: `G1a`, `G1b`, `incompatible-order`, `lost-write` |
| `--bug stale-read` | Exit 1: `G-single-item-process`, `G-single-item-realtime` |
| `--bug lost-write` | Exit 1: `lost-write`, `incompatible-order` and eight cycle types |
| `verify` on each run's proofs | Exit 0 |

Use it for timing only. It has no README, and it has wrong answers that were fixed later: the brute-force oracle found missed anomalies, and a history that lost its seal and last segments in every copy read as valid.

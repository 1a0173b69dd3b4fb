# A hunt on six databases

The campaigns of `examples/hunt` ran for 65 minutes, on 10 cores of a shared 32-core machine. Its load average was mostly 130 to 240, so most runs stayed far below their planned rate.

```sh
isoproof campaign examples/hunt/{mongodb,galera,patroni,mariadb,etcd}.yaml --jobs 3 --time-limit 66m
isoproof campaign examples/hunt/mysql.yaml --jobs 1 --seeds 3
isoproof campaign examples/hunt/*-recovery.yaml --jobs 2    # once with one seed, once with two
```

The three ran side by side. MySQL had been attached, without faults, so the plugin got a launcher for it. No matrix had a power loss, a disk fault or a wiped member, so the `*-recovery.yaml` files were added.

| Database | Runs (with `-recovery`) | Minutes | Transactions | Faults | Outcomes other than `valid` |
|---|---|---|---|---|---|
| MongoDB 8.0.23 | 18 (6) | 84 | 503,328 | 226 | |
| Galera 26.4.23 | 15 (3) | 69 | 1,599,196 | 160 | |
| MySQL 8.4.2 | 15 (3) | 45 | 419,608 | 146 | |
| Patroni 3.0.2, PostgreSQL 15.20 | 9 (3) | 39 | 477,435 | 46 | 1 `unhealthy`, 1 `stuck-fault` |
| MariaDB 10.11.19 | 14 | 34 | 1,382,996 | 126 | 2 `invalid` |
| etcd 3.4.23 | 11 (3) | 30 | 292,042 | 191 | |
| Total | 82 (18) | 301 | 4,674,605 | 895 | 4 |

No run was `unknown`, and none was a false alarm. Another 22 faults were skipped during recoveries. The hunt found no new kind of isolation anomaly. Patroni, MariaDB and etcd are Debian 12's versions, not the newest. On sharded MongoDB, a run cannot tell whether `read-from: replicas` reached a secondary.

## MariaDB: two long forks

Both runs at `repeatable-read` without locking reads (seeds 130597162 and 130597163) proved the [known long fork](real-databases.md#a-long-fork-on-one-mariadb-node), with at least 2 and 3 cycles. `tools/verify_proof.py` accepts all five proofs.

`tools/reproduce_mariadb.py` shows three of MariaDB's anomalies through PyMySQL:

| Argument | Result | Control |
|---|---|---|
| `long-fork` | 6 incomparable pairs among 33,571 snapshots in 30 s | `examples/mariadb-long-fork.yaml` on MySQL: valid, in 85,078 transactions |
| `lost-read` | 39 values were read and then lost in 10 crashes | With `--log-bin --sync-binlog=1`: none. `examples/mariadb-crashes.yaml` is then valid in 41 crashes, and on MySQL in 20 |
| `locking-read` | `LOCK IN SHARE MODE` through a covering index reads a newer value | The primary key, or `FOR UPDATE`: error 1020 |

The lost reads are MySQL's [bug 74303](https://bugs.mysql.com/bug.php?id=74303), from 2014. The hunt's own MariaDB runs did not show them. A search found no report of the other two. [MDEV-40092](https://jira.mariadb.org/browse/MDEV-40092) is another locking read that escapes error 1020, of deleted rows.

## Patroni: a former primary never rejoins after a power loss

In seed 675101595, n3 still lacked appends of 966 keys after 180 s, while Patroni logged "no action. I am (n3), a secondary, and following a leader". In seed 675101596, n1 diverged in the same way, and after the next power loss PostgreSQL no longer started. No acknowledged append was lost.

1. Patroni rewrites `postgresql.conf`, and PostgreSQL `postmaster.opts`, without fsync. A power loss soon after a start leaves both empty.
2. Patroni runs crash recovery in single-user mode, with the settings of those two files. That records `wal_log_hints = off` in `pg_control`.
3. Without that setting or data checksums, Patroni skips `pg_rewind`, and starts a replica on a diverged timeline.

A shell script without Isoproof ran two Patroni nodes, restarted the primary, killed it 8 s later, and continued from a copy of its loop device's image. Each row is one trial:

| Mount | Variant | The two files | Former primary |
|---|---|---|---|
| `noauto_da_alloc` | | Empty | Lacks a new row after 45 s |
| `noauto_da_alloc` | `sync` before the kill | Whole | Rewinds |
| `noauto_da_alloc` | `data-checksums` | Empty | Rewinds |
| Default ext4 | | Whole | Rewinds |
| Default ext4 | After an earlier crash | Whole | Rewinds |

The first attempt used the default mount and failed to reproduce it: ext4 flushes a file that was truncated and rewritten. Isoproof's volumes turn that off, which the manual did not say. So the missing fsync is real, but a default ext4 mount hides it. Other file systems and newer versions of Patroni are untested. A search found no report, and it is not reported upstream.

Two things changed in `examples/patroni`:

- **It enables data checksums,** as Patroni's sample configuration does. Four further runs were valid, with both failing seeds and four rewinds among them. To see the failure, remove `data-checksums` from `start-node.sh`.
- **Its readiness check accepted the diverged replica,** so the guilty fault counted as healed, and the second run blamed the next one. Such a replica's WAL receiver has the status `streaming` during each failing attempt: in 24 of 6,000 polls. The check now also needs a message from the primary, which none of those polls had. No automated test has a diverged replica.

## Time to a proof

Seconds of workload until `isoproof run examples/NAME.yaml --fail-fast` stopped, as the median and range of the seeds 1 to 3. Every run proved its anomaly. The machine was shared, so these are only hints.

| Example | After the hunt, load average 29 to 246 | Beside it, 136 to 237 |
|---|---|---|
| `postgresql-12.3` | 9 (8 to 12) | 16 (13 to 24) |
| `postgresql-replicas` | 10 (8 to 15) | 20 (20 to 34) |
| `mariadb` | 11 (10 to 13) | 10 (10 to 12) |
| `mariadb-read-locks` | 14 (12 to 17) | 15 (14 to 17) |
| `mariadb-long-fork` | 9 (8 to 10) | 27 (27 to 38) |
| `mariadb-crashes` | 22 (20 to 22) | 51 (40 to 110) |
| `mongodb-4.2.6-sharded` | 43 (17 to 47) | |

The first proof of `mariadb-crashes` is `incompatible-order`. Its `lost-write` follows about 35 s later, after `timeouts.reread`.

## Where `explain` fell short

The long fork's bundle was complete. For the others:

- **A `convergence` failure has no time.** Its bundle has the last lines of every node's log, 15,270 in all, and an empty column "Start from the finding". It does not say when the node's first missing append was written, which would have named the fault. The cause was in those lines, but only Patroni's source explained it.
- **`external` reports no server version,** so that bundle's title is "convergence in external".
- **A `lost-write` incident does not say how many of its appends were acknowledged.** For MariaDB, that none was is the main fact.
- **The proof abbreviates the list at the missing element:** `[64, ..., 640, 704, 2368]`. `statements.sql` has all of it.
- **A transaction can commit after its fault's "Start".** One began 46 ms after the start of a crash, and succeeded, because the kill came later than that time.
- **The summary of a stuck fault mangles a multi-line error** of a client program: a tab becomes a replacement character.

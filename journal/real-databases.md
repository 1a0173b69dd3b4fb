# Reproducing the known bugs of real databases

An invalid verdict on a real database can be the plugin's fault, so each finding has a control: the same workload with one variable changed. All runs were on one shared 32-core machine.

| Finding | Transactions | Control | Transactions, all valid |
|---|---|---|---|
| PostgreSQL 12.3, `G2-item` | 239,913 and 456,730 | Version 18 | 200,742 |
| PostgreSQL replicas, long fork (3 and 5 examples reported) | 419,618 and 621,514 | `read-from: primary` | 1,953,401 |
| MongoDB 4.2.6 sharded, `G1a` | 28,701 and 53,944 | Version 8.0, 27 faults | 64,098 |
| MariaDB, `lost-update` | 82,915 | `innodb_snapshot_isolation` on | 61,586 |
| Galera, `lost-update` | 63,642 | `innodb_snapshot_isolation` on, 14 faults | 144,238 |
| Galera with `innodb_flush_log_at_trx_commit=0` and crashes of all nodes, `lost-write` | 130,531 | The default of 1, with one crash of all nodes among 3 faults | 49,507 |

Galera's lost updates are therefore InnoDB's, not replication's: one proof has both transactions on the same node. With the option on, Galera still shows stale reads (`G-single-item-realtime`), which snapshot isolation permits.

## MongoDB 4.2.6 needs resent commits

Shards and failovers alone were not enough: 39,887 transactions and 10 faults were valid, and not one was indeterminate. With a 15 s timeout, every commit got a definite reply, so the client never had to ask again.

With `commit-attempts: 15`, the client gives each commit 1 s and then resends it. `G1a` appeared within 35 s. In all five proofs of that run, the transaction had both reads and appends, the commit ended with `NoSuchTransaction`, and a later transaction read the append.

Treating every commit error as indeterminate would have been simpler, and would hide this bug. So the plugin believes a server reply that claims an abort. It does not believe the label alone, because the driver also puts `TransientTransactionError` on network errors.

## Contention

With the default 800 live keys, MariaDB showed `G-single-item` but no `lost-update` in 4,587 transactions. A lost update needs two transactions that both read and then append to one key. With 32 keys and 16 workers, 15,991 transactions had it, so the examples use those.

## What failed

- **Concurrent `pg_basebackup --create-slot`** failed with "requested WAL segment has already been removed". Each replica now creates a slot that reserves WAL before its backup begins.
- **Dropping the MongoDB collection timed out** in one conformance run. A transaction outlives its connection, and holds a lock on the collection until it expires. Lowering the server's limit would not help an attached cluster, so tear-down kills the sessions that carry the run's application name.
- **mongos does not listen until its config servers are initiated**, while set-up waits for all nodes. A router therefore counts as ready until then.
- **Galera stayed down** in two runs. In one, all nodes stopped cleanly in the same second and none was marked `safe_to_bootstrap`; their positions were 13,532, 13,532 and 13,531. In the other, two nodes crashed just after the third had been cut off. On restart they refused the third's older history (4,210 against 6,011) and aborted. Always bootstrapping the first node would have restored service, but in the second run it would have discarded 1,801 write sets and blamed the database. The plugin leaves the cluster down.

## Crashes that looked normal

- **Galera's `Terminated.`** ends every abort. It was accepted because the cause of a failed state transfer, `Will never receive state`, came about 850 characters before the end of the output, and the plugin saw only 600. A partition of 90 s at 2,000 transactions a second reproduces that exit, because the donor's cache no longer has the missed write sets. The plugin now sees more output and accepts only the causes.
- **A PostgreSQL backend's crash** leaves the postmaster running. `restart_after_crash=off` would turn it into an exit, but users can override that, and it would take the server's own recovery out of the test. The plugin declares the log lines instead.
- **`wsrep_ready` is not recovery.** A restarted node stayed in the state Joined for 30 s while it applied 65,468 queued write sets under load. Readiness now means Synced.

## A write skew on PostgreSQL 18

One of five runs of `examples/default-faults/postgresql.yaml` (seed 7104) had one `G2-item` in 631,292 transactions on 18.6. Both transactions ran on the primary, each missed the other's append, and the sweep read both appends. `verify --history` confirms the proof.

A [public report](https://hackorum.dev/topics/139733) describes such write skews on 18.4, with the same kind of upsert. So the database is the likely cause. The run had no statement log, so the server's side is not confirmed.

## A read-only anomaly on PostgreSQL 18

With the rotation, one run of `examples/postgresql.yaml` (seed 830875001, on an overloaded machine) proved one `G2-item` of three transactions in the `hot` shape, among 67,265. PostgreSQL 18.6 commits that cycle at SERIALIZABLE without Isoproof too, in a table `t (id int PRIMARY KEY)` with the row 0:

1. T2 inserts 1, and finds no row 2. T3 inserts 2.
2. T3 commits, and gdb holds its backend at `ReleasePredicateLocks`. Its row is visible by then.
3. T1 finds row 2. T2 commits. T3's backend resumes.
4. T1 finds no row 1, and commits.

| Experiment | Anomalies |
|---|---|
| These steps in psql | 11 of 11 |
| Without holding T3 | 0 of 11: T1 aborts |
| Eight libpq clients that race these steps for 60 s on two cores, without a debugger | 7 in 99,062 rounds |
| Isoproof with `hot` alone, one node and no faults, on two cores | 0 in 530,415 transactions |

By reading an older `predicate.c`, T2 gets `SXACT_FLAG_CONFLICT_OUT` only if T3 is already flagged as committed, and T3 then deletes the conflict because T2 has committed. The run's directory is gone, so that it had this cause is an inference. Other versions are untested, and it is not reported upstream.

So the example's verdict is not certain under the rotation. Its long test runs `standard` alone, as it did before the rotation. The shape `index` showed the same long fork once in CI, in the control run of `mariadb-read-locks`. With 128 workers, `index` also proved one `G-single-item` in three runs of about 230,000 transactions in all: a snapshot had a transaction's append, but not an append that this transaction had read. A read view that is not atomic would explain that too, but no independent client has confirmed it.

Both tests therefore declare these cycles as known: long forks for one commit in 1,000, and the others for one in 5,000. The test of `read-locks: share` declares nothing, and must also prove `internal`, which a fixed read view cannot cause.

## Five Galera nodes

- **Nodes that join at once can wedge.** In one of eight starts, the cluster never formed. n5 had asked for the write sets up to 2, three more nodes joined as number 3, and its snapshot was taken after that, so its cache lacked number 3. As the donor of n3 and n4 it then sent nothing. Both logged "node restart required", and kept running. Naming the first node in `wsrep_sst_donor` was rejected, because the setting would also govern every later transfer of that process. New nodes now join one at a time.
- **Two crashes 1 s apart cost the primary component**, although three of five nodes kept running: the second came while the others installed the view without the first, and each survivor ended in a view of its own. Under further crashes, a starting node then exited with "failed to form singleton view", which is now a normal exit. That exit also deletes its `gvwstate.dat`, so the cluster needs a manual bootstrap, and the run is `unknown`.

## Patroni

Each node of `examples/patroni` runs one member of etcd beside Patroni, so the example needs no process outside the run, and a partition cuts both. Patroni and etcd are Debian's 3.0.2 and 3.4.23.

The first version used Patroni's `etcd3` section, and its first run with strict synchronous replication proved `incompatible-order`. That was no false alarm. The primary n3 was isolated for 12 s, and demoted itself. n2 was promoted, and committed with n1 as its synchronous standby. When the partition healed, n3 still took itself for the lock's owner. `Etcd3._update_leader` then writes the leader key without a condition, so n3 replaced n2 in the key, promoted itself to a second timeline 3, and n2's commits were gone. The `etcd` section, for etcd's version 2 API, updates the key with `prevValue`. The example uses that.

## A long fork on one MariaDB node

`examples/mariadb-snapshot-isolation.yaml --seed 640575678` proved at least five `G-nonadjacent-item` cycles in 84,702 transactions, on MariaDB 10.11.19 with one node, no faults and a load average of about 120. Two `observer` transactions each read a bucket with one statement. One saw an append to key 41 but not one to key 46, and the other saw only the append to key 46. No commit order gives both snapshots.

The shape's single query made this visible: earlier runs read the keys one at a time. The suspected cause is a read view that is not taken atomically while its thread is preempted. That cause is unverified, but the anomaly is confirmed: a JDBC program with 16 writers of one row each and 16 readers of all rows, against `mariadbd --no-defaults` on four CPUs, found 90 incomparable pairs among 403,765 snapshots in 30 s. The example's test runs 16 workers on 32 keys, as it did before the rotation.

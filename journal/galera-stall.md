# Galera stalls without a fault

## Problem

`Ipv6DatabaseTest` on two Galera nodes, with 4 workers on 8 keys, once committed nothing for 48 s and was `unknown`. Raising the key count to
1,000 hid it. IPv6 is irrelevant: the same workload on IPv4 stalls within a minute.

## Diagnosis

MariaDB 10.11.19 with Galera 26.4.23. Three seconds into a stall, `innodb_lock_waits` and the process list of one node showed:

1. The applier waits for an exclusive row lock, in `Update_rows_log_event::find_row()`.
2. A local transaction holds a lock on that row. It has sent COMMIT, and is "Waiting for certification", which is ordered after the applier's write set.
3. The receive queue grows to 24, and flow control blocks the commits of the other node too.

The applier has priority, and should have aborted the local transaction. It has not, and InnoDB's deadlock detector does not see the wait for
certification. The stall ends when the applier's wait reaches `innodb_lock_wait_timeout` and the server logs `BF lock wait long`. Two such lines were 51 s apart.
The plugin sets that timeout for its own sessions, but the applier uses the global value, 50 s.

So the missed abort is the server's, and its length came from our configuration. Why the abort is missed was not traced in the server's source.

| Two nodes, 4 workers, 8 keys; one run each | Duration | `BF lock wait long` | Samples of 5 s under 10 transactions a second | Exit |
|---|---|---|---|---|
| SERIALIZABLE | 120 s | 2 | 15 of 23 | 2 |
| SERIALIZABLE | 200 s | 4 | 28 of 38 | 2 |
| SERIALIZABLE, global timeout of 1 s | 120 s | 5 | 0 of 23 | 0 |
| REPEATABLE READ, whose reads take no locks | 120 s | 0 | 0 | 0 |

## Options

| Option | Result |
|---|---|
| Less contention in the test | Rejected: users' runs would still stall |
| Clients close their connection at their timeout | They do already. A session that waits for certification does not notice, and keeps its locks |
| Start Galera nodes with `--innodb-lock-wait-timeout=1` | **Chosen.** The defect still occurs and is logged, so `log-patterns` can find it. It costs about 1 s each time. An attached cluster keeps its own setting |

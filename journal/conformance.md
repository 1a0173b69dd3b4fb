# Finding a plugin's mistakes

## Problem

A plugin that reports a timed-out commit as a failure makes the checker prove a `G1a` against a correct database, and the proof verifies. A run shows this only when a fault happens to hit a commit. The conformance command has to produce that moment for a wire protocol that it does not know.

## Reaching the commit

| Option | Result |
|---|---|
| Pause the nodes | Rejected on paper: impossible for an attached database, and never closes a connection |
| A proxy that drops the reply to the n-th request, for each n | Rejected on paper: heartbeats and shared connections shift the count, and each n costs a timeout |
| A proxy that holds each reply while an observer tests for the commit | Rejected on paper: the observer can block on the transaction's locks |
| One fault on all connections of 24 busy clients | Chosen. Each client stops at whichever step it has reached |

Transactions that committed despite an error, in one round: 6 to 10 with three round trips a transaction, 8 to 14 with two (Jedis), and 23 to 24 with one (redis-py, the reference store). A round without any is repeated, up to four in all.

The fault spares new connections. Otherwise a driver's retry could not connect, and would leave no duplicate to find.

Delaying requests is a fault of its own. A client that reads the key back after a timeout, and reports a failure if the element is absent, passes both reply faults.

That fault alone left `late-commit` vacuous on the SQL plugins: it passed with "0 of 0" on PostgreSQL, and had 1 case on MariaDB. Both plugins set the server's idle-transaction timeout to the client's timeout, so the server aborts just before the delayed commit arrives. Releasing the commit slightly before the timeout was rejected on paper, because it would then no longer be late. After four empty rounds, the proxy now closes the client's side at once and delivers the held commit when all clients have reported. That gave 3 cases on PostgreSQL; MariaDB had 2 and Galera 4, one run each.

A check without any case now prints `SKIP`. That showed a second vacuous pass: in four rounds of `connection-loss` on MongoDB, no transaction committed despite an error. `UNKNOWN` was rejected, because a correct plugin could then never exit with 0.

## Reaching the driver

Giving the plugin the proxy's addresses needs no privilege, but a driver that discovers the cluster then bypasses the proxy. So managed nodes run in a private network, where nftables translates their own addresses. Where that is impossible and no data was affected, the result is `UNKNOWN`, never a pass.

## What went wrong

- The `readiness` check used ports that it had just closed, and a correct plugin once connected to one. It now holds sockets that are bound but do not listen.
- The translation rules outlived the proxy, so every later check failed against Redis. The reference store hid this, because it kept its earlier connections.
- Wrong guess: any database can set up a second run. The reference store's nodes serve one run ID, which is isolation too.
- The first retry planted in the Redis client was not reported, and rightly: redis-py 4.3.4 does not pass `retry_on_timeout` from `Redis()` to its connections, so a transaction was never repeated. With the option set on the connections, `retries` fails.

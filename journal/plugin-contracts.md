# What a plugin may assume about its database

The plugins assumed intact rows, one server session for each connection, and the exact database that they were written for. With 400 corrupt reads a run was valid, PostgreSQL through PgBouncer was invalid, and MySQL never connected. All figures are from a shared 32-core machine.

## Corrupt data

| Option | Result |
|---|---|
| A new outcome or anomaly type | Not built. It needs new history and proof formats, and rules in two verifiers and the oracle |
| Elements that hash the stored text | Not built. The text is still lost, and a hash can equal an appended element |
| The element -1, which no run appends, with the stored text in the completion's error field | Chosen. It is an ordinary `garbage-read` |

The readable elements stay in the result, so that a duplicated row is not also a lost write. A result has -1 at most once, or it would also be `duplicate-elements`. A read in a transaction that the database then aborts proves nothing, as for every other anomaly.

## Settings for each transaction

The settings go in one batch before the first operation, which is one more round trip. PostgreSQL's statements are also no longer prepared on the server, because PgBouncer 1.18 would leave them in the pooled session. `examples/postgresql.yaml` with one node and no faults, 10 s, alternating, at a load average of up to 90:

| | Transactions |
|---|---|
| Once for each connection (052ded1) | 86,587; 44,738; 63,578 |
| For each transaction | 56,675; 27,492; 60,552 |

The two costs were not measured apart, and the builds differ in other changes too. Detecting a pooler would avoid both, but a pooler is built to be invisible, and a miss gives a wrong verdict.

## Commit errors

Galera's error 1213 at COMMIT was reported to follow a real commit, with a lagging applier and a one-way partition. A run of 052ded1 with 90 workers and six one-way partitions did not reproduce that in 124,012 transactions. Indeterminate is always safe, and standalone InnoDB reports conflicts before the commit, so the `mariadb` plugin now trusts no commit error and needs no recognition. The price is 7,434 indeterminate transactions of 67,471 in `examples/galera.yaml`, each with a new connection.

PostgreSQL and MongoDB keep their definite errors on servers that they recognize, because MongoDB 4.2.6's `G1a` is visible only through them. Recognition accepts a known form instead of listing other products, so a new product is safe by default.

## Passwords inside options

Leaving local options out of `run.json` would need no recognition of secrets, but `heal` and a successor coordinator read them there. So a test file is refused, as it already was for a literal `password`. The name `token` alone is not recognized, because etcd's `--initial-cluster-token` is no secret.

## Pinned reads of a sharded MongoDB cluster

A direct read of a shard's member would lack the other shards' keys. The read goes through a router instead, with tag sets that select the one member in its shard and any member elsewhere.

## Galera under dense faults

Two runs had a fault of 4 s on one node every 7 s. In one, two nodes restarted after the third had fallen 4,858 write sets behind. Galera's own recovery chose the older history, with no bootstrap by Isoproof, and the run proved `lost-write`. In the other, the cluster never regained a quorum, and the verdict was `unknown`.

A node that restarts inside a partition exits with code 1 after 30 s. Any configuration error has the same code, so normal exits are recognized from the end of the log.

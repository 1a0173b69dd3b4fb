# Credentials of the nodes that a run starts

## Problem

Started nodes were open. PostgreSQL and MariaDB needed a password only if their address looked reachable, and 198.18.0.0/15 was taken for a private namespace: on a fleet in that range, another machine logged in as superuser. On loopback any local user could. MongoDB, Galera's replication and the reference store had no authentication at all.

The credentials must reach every process, outlast the coordinator, and let a user into nodes that keep running.

## Where the secret lives

| Option | Result |
|---|---|
| Require `password` from the user | Every example needs set-up. Rejected |
| Derive it from the fleet's key and the run ID | Nothing to store, but local runs and loopback fleets have no key. Rejected |
| Generate it, and treat it as a user's secret, which agents keep in memory only | A restarted agent could not restart a crashed node without a coordinator, and would delete the nodes' logs at the end of an abandoned run, for lack of the secret. That would affect every default run. Rejected |
| Generate 128 bits, and store them with mode 0600 at the coordinator, each standby and each node's agent | Chosen. The nodes' data directories hold the same secret or its hash anyway |

A plugin asks for it with `PluginOption.ofRunSecret()`, so it travels like any secret option. A standby fetches it before it stores the run, so none can take over without it.

Redacting a log rewrites it, which needs disk space and alters binary content, and a failed redaction deletes the log. So with only this secret, a log is scanned, and rewritten only if it has the secret.

## The harness's ports in a local run

With `attach` or `host-network`, the coordinator listened on the machine's loopback without authentication, so any user could register as an agent and receive the database's password. Such a run now generates the mutual TLS credentials that a fleet uses, and so does `conformance`. A check of the peer's user ID was rejected: TCP has no `SO_PEERCRED`, and it would have been a second mechanism. A run in a private namespace stays on plain TCP.

## MongoDB

The localhost exception cannot create the first user: a node listens on its own address only, and a shard, which has no users, would keep that exception open. It is off. The set-up logs in as `__system` with the key file's content, and creates `user`, which runs all transactions.

Two attempts failed:

- `__system` through mongos: "Can't use 'local' database through mongos". The user is now created on the config servers, and routers get only that user.
- A majority write concern for `createUser`: a pinned read then failed to log in on a secondary that lagged. The set-up now waits until each reachable member has the user.

Readiness probes of started nodes do not log in, because `isMaster` needs no login, and a router must be ready before the user exists.

## Galera

**TLS failed.** Each member derived the same Ed25519 key and certificate from the secret, and members that started one after the other formed a cluster. Concurrent starts failed in five tests. A member of Galera 26.4.23 stops dialing its peers once an inbound handshake is aborted. With one node whose peer was down, and one connection to it opened and closed after 4 s of 9:

| Transport | Attempts to dial in all | After that connection |
|---|---|---|
| TCP | 8 | 4 |
| TLS | 4 | 0 |

Crashes abort handshakes all the time, so TLS would add outages to the database under test.

**`wsrep_allowlist` was chosen.** It admits the members' addresses, and so every user of their machines. Whether it applies before a joining node has opened its tables was not tested.

**The state transfer** starts a writable rsync daemon without a password, and its TLS needs stunnel. A wrapper adds `auth users` to the daemon. Put first on `PATH`, that wrapper had no effect, evidently because the server prepends its installation: a donor with a wrong password completed the transfer. It is now reached through a transfer method of its own, `rsync_password`, so a missing wrapper fails the transfer.

## The reference store

Each connection to its three ports begins with the secret. That costs no round trip. A challenge would add one, and without encryption would not stop anyone who can read the traffic.

## Local options on a fleet

Workers took `connection-parameters` from their agent alone, so a test file's TLS settings were dropped. Sending the value was rejected: it names files of one machine, and a JDBC URL can name classes to load. The machines compare 24-bit digests instead, and a difference refuses the run.

That rule is too strict for commands and paths. They differ between machines by design, and one test file serves both local and fleet runs. So an agent's own value applies, and only an agent without one refuses the run.

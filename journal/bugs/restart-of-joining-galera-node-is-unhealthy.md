# A restart of a joining Galera node is unhealthy: MariaDB's defect

**Found by** an independent test of the faults.

**How it showed.** A scheduled `restart` came within a second of the heal of a crash. mariadbd logged no shutdown, joined its cluster, and was killed after 60 s. The run was `unhealthy`.

**Why it is no bug of the harness.** It also happens without Isoproof. A shell script started two MariaDB 10.11.19 servers with Galera 26.4.23 on loopback, and sent the second one SIGTERM:

| When the signal was sent | Result |
|---|---|
| After the log line `mariadbd: ready for connections` | A normal shutdown within 1 s, 3 of 3 |
| After the log line `gcomm: connecting` | The server synced with its cluster, logged no shutdown, and still ran after 65 s, 3 of 3 |

In the test's run, the hung server had no pending signal, so it had received the first. A second SIGTERM after 25 s did not end it within 8 s, 3 of 3. So repeating the signal is no remedy, and a service manager would have to kill the server too. `node-exits` exists to report such a stop. Excusing the stops of nodes that are not yet ready would hide it.

**Change.** docs/databases.md lists it under Limits.

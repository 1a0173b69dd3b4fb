# SQL workers stayed on a demoted primary

- **Found by:** an independent test of the plugins.
- **How it showed:** After a planned MariaDB switchover no worker wrote to the new primary, and the run exited with 2.
- **Cause:** A session read its server's role once, when it connected, and a switchover closes no connection.
- **Fix:** A reply that says that the server is read-only closes the session. The worker then opens a new client, which looks for a primary.
- **Test:** `PostgreSqlTest.clientOfADemotedPrimaryDisconnects`.

# `token=VALUE` in an option was stored

**Found by** an independent test of the security promises.

**How it showed.** A test-scope option with `token=VALUE` was accepted and written to `run.json`.

**Cause.** `EmbeddedSecret` knew only tokens with certain prefixes, such as `access-token`.

**Fix.** Every name that ends in `token` is a secret, except etcd's `cluster-token` and Cassandra's `initial_token`. `NAME_PASS` and a connection string's `Pwd` were missing too. The cost: a test-scope option with a harmless parameter of such a name is refused.

**Test.** `EmbeddedSecretTest.findsALiteralSecret`.

# An attached replica lowered the default model

- **Found by:** an independent test of the plugins.
- **How it showed:** A MariaDB primary with write skew at SERIALIZABLE passed once `attach` also listed a read-only replica.
- **Cause:** The plugin took every cluster of several nodes for Galera, whose default model is snapshot isolation.
- **Fix:** Attached nodes get the model of one primary. If the model of several would differ, the set-up asks for the primaries, and refuses the run if there are several. Refusing every such test file was rejected: a primary with replicas is not ambiguous. The cost is that a test of attached Galera nodes at `serializable` must now name its model.
- **Test:** `TestFileParserTest.defaultModelFollowsTheClustersOptionsAndPrimaries` and `MariaDbTest.runOnAttachedGaleraNodesNeedsAnExplicitModel`.

# A cluster's isolation level did not affect the default model

- **Found by:** an independent test of the plugins.
- **How it showed:** A correct PostgreSQL cluster with `isolation: repeatable-read` in `cluster-options` was checked as serializable, and exited with 1.
- **Cause:** `TestFileParser` asked the plugin for the default model with the common options only.
- **Fix:** It asks with each cluster's options. A run has one set of models, so different answers are refused with 254 unless `consistency-models` is set.
- **Test:** `TestFileParserTest.clustersWithDifferentDefaultModelsNeedAnExplicitModel` and `defaultModelFollowsTheClustersOptionsAndPrimaries`.

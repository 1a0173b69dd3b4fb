# A cluster's own health options were ignored

- **Found by:** an independent test of the plugins.
- **How it showed:** A node logged lines that match the `crash-log-pattern` of its `cluster-options`, and the run exited with 0.
- **Cause:** The coordinator and the agent gave `getCrashLogPatterns`, `isNormalExit` and, in the coordinator, `getStopTimeout` only the common options.
- **Fix:** Each of these calls names a node, and `RunAssignment.resolveNodeOptions` supplies its cluster's options. `conformance` uses the first cluster's. Only nodes with a pattern must have their logs read.
- **Test:** `ClusterOptionsTest`.

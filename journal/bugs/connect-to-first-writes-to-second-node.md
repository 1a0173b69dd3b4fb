# `connect-to: first` wrote to the second node

- **Found by:** an independent test of the plugins.
- **How it showed:** With `read_only` set on n1, the workers and the set-up wrote to n2.
- **Cause:** The first node was only the workers' assigned node, so the search for a primary went on to the others.
- **Fix:** `SqlDatabase` has one list of the nodes that may get writes, which the workers, the set-up and `findPrimaries` all use.
- **Test:** `MariaDbTest.singleWriterHasNoSubstituteWhileItIsReadOnly`.

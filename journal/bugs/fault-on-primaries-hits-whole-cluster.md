# A fault on `primaries` hit every node of a multi-primary cluster

**Found by** reading, and by an independent test of the databases.

**How it showed.** Where every node is a primary, as in Galera, `isolate` cut no link, and a `restart` stopped the whole cluster. The default target `any` selects `primaries` every second time.

**Cause.** The plugin's answer was used as it is.

**Fix.** If it names all of several nodes, one is chosen, as when it names none. A partition that divides its targets keeps them all.

**Cost.** To hit every node of such a cluster, a test needs `target: all`.

**Test.** `AllPrimariesTest`.

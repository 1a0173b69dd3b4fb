# A deleted transaction gave a garbage read

**Found by** an independent test, in 6 of 100 random deletions.

**How it showed.** A Jepsen file that had lost both lines of an appending transaction was invalid with `garbage-read`, although `:index` showed the hole.

**Cause.** Missing indexes counted only between an invocation and a completion that differs from it. They cannot be a gap in general, because files are often filtered, for example to drop the nemesis.

**Fix.** The reader notes whether the indexes exceed the number of operations. If so, a read of an element without a writer gets no proof, and gives `unknown` unless another anomaly is proven. Every other verdict is unchanged. `import` keeps the fact in a flag of the seal, `export` in a marker, and `verify --history` uses it too.

The cost: a true garbage read in a filtered file is `unknown` until the file is renumbered. A deletion of the last lines, or in a file without indexes, leaves no trace.

**Test.** `MissingIndexTest`.

# Two limits of the Jepsen reader had holes

**Found by** reading, and then reproduced.

**How it showed.** Deeply nested `[#_` overflowed the stack. An operation of over 16 MiB was accepted.

**Cause.** Looking for a closing bracket skipped discarded values at depth 0, which reset the count. The size was checked only for the incomplete operation at the end of a chunk, so the limit was between 16 and 20 MiB, depending on the position.

**Fix.** The scanner keeps its depth while it looks ahead, and the parser checks each complete operation.

**Test.** `JepsenSyntaxTest.stopsReadingEndlessInputAtALimit` and `limitsAnOperationWhereverItsChunksEnd`.

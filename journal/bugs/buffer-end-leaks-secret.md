# A log line that the read buffer cut was quoted with the start of a secret

**Found by** an independent test of the agent's fixes.

**How it showed.** After a hole of almost 64 KiB, the password in a matching line spanned the end of the agent's read. The reports had 15 of its 16 characters.

**Cause.** [The search after a hole](log-line-after-hole-is-missed.md) matches such a part at once, and only a part that ends with the file was [cut after its match](unfinished-log-line-leaks-secret.md).

**Fix.** A part that ends with the buffer is cut there too. A second test showed that a match such as `PANIC.*` can itself reach that end, so the part of it in the last 500 characters is then omitted.

**Test.** Both tests of `LineMatcherTest`.

**Cost.** The quote of a line over 64 KiB can end with its match, or before a match in the last 500 characters of a read. The node's log has the whole line.

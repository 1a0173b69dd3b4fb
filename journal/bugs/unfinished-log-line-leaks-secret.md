# A log line that matched before it was complete was quoted with the start of a secret

**Found by** an independent test of the security promises.

**How it showed.** A line with `PANIC` and a password reached the log in two writes, and the first ended inside the password. The reports had 15 of its 16 characters.

**Cause.** An unterminated line is searched at once, and only a whole secret is redacted.

**Fix.** Such a line is quoted only up to the end of the match.

**Test.** `LogFollowerTest.lineThatIsStillBeingWrittenIsQuotedWithoutTheStartOfASecret`.

**Cost.** The rest of that line is only in the node's log. A part of a secret is still not recognized if the node never writes the rest, or if it is at the start of a later 64 KiB part of a longer line.

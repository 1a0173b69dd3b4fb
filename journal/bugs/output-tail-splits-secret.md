# The end of a long secret reached the reports

**Found by** an independent test of the security promises.

**How it showed.** A node logged a token of 900 characters 12 times, and died. The verdict and the reports quoted the token's last 380 characters.

**Cause.** The agent read the output's last 8,000 bytes, which began inside a token. It quotes only the end of that text, but redaction had made all of it short enough.

**Fix.** The text begins at the start of a line, which is searched for in the last 1 MiB.

**Test.** `OutputTailTest.lastLinesSplitNoSecret`.

# A rounded JSON number gave a garbage read

**Found by** an independent test of the checker.

**How it showed.** The element `9007199254740992.0` gave `garbage-read`, while `9.007199254740992e15` is refused as possibly rounded.

**Cause.** The scanner's fast path reads `7.0` as an integer, at any magnitude.

**Fix.** From 2^53 on, such a key or element takes the general path, which refuses it. `:time` and `:index` still accept it.

**Test.** `JepsenSyntaxTest.reportsLineAndCauseOfMalformedInput`.

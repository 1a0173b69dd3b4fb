# Spellings of a character, an instant or a surrogate compared wrongly

**Found by** an independent test of the checker, by reading.

**How it showed.** In a Jepsen history, `\a` differed from `\u0061`, and `#inst "2026"` from `#inst "2026-01-01T00:00:00Z"`, which gave a false `garbage-read`. `"\ud800"` equalled `"\\ud800"`, which hid one.

**Cause.** Characters had no canonical text, and only complete timestamps had. An unpaired surrogate was turned back into its escape before the string was quoted, so its backslash was quoted too.

**Fix.** `CanonicalLiterals` normalizes characters and expands abbreviated timestamps. Surrogates are escaped after quoting.

**Test.** `JepsenSyntaxTest.givesKeysAndElementsCanonicalNames`. One of its rows had expected the collision of the two strings.

**Cost.** None known.

# A password's first letter was redacted everywhere

**Found by** an independent review of [the fix for delimited secrets](semicolon-after-password-defeats-redaction.md).

**How it showed.** With `DB_PASSWORD=e,Xk29fjQw` in a command, every `e` of the node's log became `[redacted]`.

**Cause.** The part before each possible separator counted as a secret, however short.

**Fix.** Inside a word, such a part needs four characters, unless a shell operator follows it outside a query string. Without that exception, `PASSWORD=abc;exec` was not redacted. Before `,` or `&`, it is [redacted as a whole word](short-password-is-not-redacted.md).

**Test.** `EmbeddedSecretTest.shortPrefixIsASecretOnlyAtTheEndOfAWord` and `findsTheValueThatTheProgramReceives`.

# A password of up to three characters was not redacted before `,` or `&`

**Found as** a limit of [the fix for short prefixes](password-prefix-corrupts-logs.md).

**How it showed.** With `--auth password=x7q,user=tester` in a command, `x7q` stayed in redacted text.

**Cause.** The text does not tell a short password from the start of a long one, and redacting such a part everywhere made logs unreadable. So it was no secret.

**Fix.** Such a part is redacted where it is a whole word.

**Test.** `SecretRedactorTest.redactsAShortPasswordBeforeASeparator`. `shortPrefixOfAPasswordIsKeptInsideOtherWords` is its control.

**Cost.** With the unquoted password `e,Xk29fjQw`, the word `e` is redacted too. A short password inside a word, as in `-px7q`, is redacted only if the command quotes it.

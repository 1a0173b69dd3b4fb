# A password in an SQL literal was not redacted

**Found by** an independent test of the security promises.

**How it showed.** A password with an apostrophe stayed in a log that had it as `'it''s'`.

**Cause.** `SecretRedactor` knew backslash and percent escapes, but not doubled quotes.

**Fix.** A quote matches a short run of quotes and backslashes, which covers SQL, CSV and shells. Any other character that is not a letter or digit also matches an XML entity.

**Test.** `SecretRedactorTest.redactsQuotesAsSqlCsvShellsAndXmlEscapeThem`.

# A password followed by a semicolon was not redacted

**Found by** an independent test of the security promises.

**How it showed.** After `export DB_PASSWORD=VALUE;` in a start command, the value reached the logs, `junit.xml` and the report. Reading showed that a quoted password with a space was redacted only up to the space.

**Cause.** The value was taken to end at white space, `&` or a quote, so the redactor searched for `VALUE;`.

**Fix.** An option's syntax is unknown, and `;` ends a value in a shell but not in a query string. `ParameterValues` therefore returns each value that the parameter can have, with quotes and escapes decoded, and all are redacted. The cost is that the part of a password before a separator is redacted wherever it appears.

**Test.** `EmbeddedSecretTest.findsTheValueThatTheProgramReceives`.

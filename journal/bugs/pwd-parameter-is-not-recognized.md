# `Pwd=` was a secret only directly after a separator

**Found by** reading.

**How it showed.** `Pwd=X` and `Server=db; Pwd=X` were neither refused nor redacted.

**Cause.** The pattern required `;`, `&` or `?` before the name, to exclude the shell's `PWD`.

**Fix.** `Pwd` counts at the start of any word. So do `PWD` and `pwd`, unless they are expanded or their value starts like a path or an expansion.

**Test.** `EmbeddedSecretTest.findsALiteralSecret`.

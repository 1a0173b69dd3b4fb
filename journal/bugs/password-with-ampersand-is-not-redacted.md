# A password with `&` or a space was redacted only in part

**Found by** an independent test of the fixes to redaction.

**How it showed.** A command had `Server=db;Password=Qx&VALUE;Pooling=true`, and the node logged it. The logs and the report had `[redacted]&VALUE`.

**Cause.** Every unquoted value ended at `&` or a space.

**Fix.** `&` ends a value only before another parameter or a space, and is otherwise one more possible end. After `;`, the text up to the next `;` is a possible value too.

**Test.** `EmbeddedSecretTest`.

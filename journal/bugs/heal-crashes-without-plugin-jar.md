# `heal` without the plugin's jar exited with 255

**Found by** a review of the operator's tools.

**How it showed.** A run's processes died, and its plugin's jar was moved. `heal` printed a stack trace.

**Cause.** The clean-up and the resumption loaded the plugin without handling its failure.

**Fix.** Both load it before they act, and `heal` exits with 254 and names the jar. The clean-up of a machine still needs the jar, also with `--clean-up-only`.

**Test.** `RunOutcomeTest.healWithoutThePluginsJarIsBadInput`.

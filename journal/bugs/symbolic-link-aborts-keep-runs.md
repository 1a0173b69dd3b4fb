# A symbolic link to an expired run aborted `keep-runs`

**Found by** an independent test of the operator's tools.

**How it showed.** With a link `runs/latest` to the previous night, the run warned "cannot apply keep-runs", and older runs remained.

**Cause.** The link is listed as a second directory of its run, and was read after its target had been deleted.

**Fix.** `RunRetention` reads every expired run before it deletes one. The link is deleted with its target.

**Test.** `RunRetentionTest.symbolicLinkToAnExpiredRunIsDeletedWithIt`.

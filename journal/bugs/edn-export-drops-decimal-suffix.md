# The EDN export of a large exact decimal could not be imported

**Found by** an independent test, as a lead.

**How it showed.** The export of the key or element `123456789012345678.5M` lacked the `M`, and `check` refused the file as possibly rounded.

**Cause.** The export writes a number's canonical text, which never had the suffix. The importer requires it from 2^53 on.

**Fix.** The canonical text of a non-integer of that size ends in `M`, also for a ratio and inside a collection.

**Test.** `JepsenExporterTest.importsTheEdnExportOfALargeExactNumber`.

**Cost.** Proofs and JSON exports show the suffix too. An earlier proof that quotes such a number has the old text.

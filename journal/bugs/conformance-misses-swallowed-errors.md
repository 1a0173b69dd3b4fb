# `conformance` passed a client that swallows errors

**Found by** an independent test of the connectors.

**How it showed.** A Redis client that answered `ok` after a timeout got three skips and exit code 0. A correct Redis was then `invalid`.

**Cause.** Every fault of the proxy delivered the request at last, so a transaction that is one request always committed.

**Fix.** Two more faults discard the request, with a timeout and with a closed connection. A skip alone still gives 0: a driver that resolves every outcome, such as MongoDB's, has no case to show.

**Test.** `ConformanceSuiteTest`, with `SWALLOWED_TIMEOUT_OF_ONE_REQUEST`.

# A page of unreadable keys hid the lost writes of later keys

**Found by** an independent reviewer, by reading. The simulator then reproduced it.

**How it showed.** Every node failed each key of the checker's first page, and a later key had lost a write. The run exited with 2 instead of 1.

**Cause.** A node that had timed out and answered for no key of a page was taken for dead. That ended the reads on all nodes.

**Fix.** If no node answers for a page, all of them stay active for another `timeouts.recovery`, and each answer renews that time. Without such a limit, a database that died during the sweep would cost a timeout for each of thousands of pages. Losses behind more unreadable pages than fit in that time still give 2.

**Test.** `UnreadableKeyScenarioTest.pagesThatNoNodeReadsHideNoLossOnALaterPage`.

**Open.** `UnreadableKeyScenarioTest.unreadablePagesThatOutlastTheRecoveryTimeoutHideNoLoss` shows those losses, and is expected to fail. `manyUnreadableKeysOnOnePageHideNoLoss` is its control.

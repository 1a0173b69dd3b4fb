# A silent node kept another node's retries on one machine

**Found by** seed 4507838 of the run simulator.

**How it showed.** One node was silent, and another failed the reads of some keys. Only one of two worker machines ever retried those keys, so that node was `not-checked` instead of `failed`.

**Cause.** A task avoids the machines on which any of its nodes failed in the last pass. The silent node had failed on all of them, which left no preference, so each pass assigned the tasks alike.

**Fix.** A node that failed on every available machine has no say.

**Test.** `UnreadableKeyScenarioTest.silentNodeDoesNotKeepAnotherMachineFromTryingAnUnreadableKey`.

**Cost.** None.

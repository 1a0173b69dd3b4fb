# A revealed append hid a lost one from the sweep

**Found by** the run simulator, seed 4842658. It was not shown on real processes.

**How it showed.** A confirming transaction proved a `lost-write`, and the run exited with 1. But the sweep reported no loss, and described the nodes with "lacks no append". By the code, a loss without a proof would have passed.

**Cause.** The sweep compares lengths. The confirmation was the first to read an indeterminate append, which made up for the lost one. The checker's next listing counted both, but `KeyListing` replaced its length with the confirmation's.

**Fix.** A later listing's length counts, less an upper bound of the sweep's own appends to the key. So the key is reread and confirmed again. That confirmation's length excludes the earlier acknowledged ones.

**Test.** `RevealedAppendScenarioTest.appendThatAConfirmationRevealsDoesNotMakeUpForALostOne` logged no lost key without the fix.

**Cost.** Such a run waits `timeouts.reread` once more.

**Repeated attempts.** At first the bound had every attempt of the task, on any key, and a second confirmation counted the unanswered attempts of the first. `lostAppendIsConfirmedIfTheConfirmingTaskRepeatsAnAttempt` logged no lost key in 4 of 4 cases, and two of them reread for 60 s. The worker now reports for each key the appends that may have committed, and a confirmation omits the earlier ones.

**What remains.** An attempt on the same key that gets no answer and never commits still raises the bound. The checker's proof does not depend on the sweep's result.

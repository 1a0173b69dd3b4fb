# A cancelled confirmation returns `UNREAD`: no bug

**Suspected by** an independent review, by reading: the coordinator would take a length of -1 for a loss.

**Why it cannot happen.** `WriteProbes.confirmKeys` leaves a key unread only after it has seen its task cancelled. A task never loses that flag, and `TaskQueue.finishTask` discards the result of a cancelled task, so no status carries it.

**Test.** `WorkerProcessTest.cancelledConfirmationHasNoResult`.

# A correct database's reads exceeded the limit of a transaction

**Found by** reading, and then reproduced.

**How it showed.** With 1,000 micro-operations, `live-keys: 1` and `appends-per-key: 10000`, the reference store had 3 of 114 transactions recorded as indeterminate: "the reads returned 3254661 elements, but the limit is 3145728". They had committed, and their reads were not checked.

**Cause.** A completion must fit into one batch. Each workload option had a range, but their product had none.

**Fix.** `TransactionGenerator` ends a transaction before the expected length of its reads exceeds half of the limit. Workloads whose lists have at most 1,572 elements are never affected, nor are transactions of 4 micro-operations on lists of up to 393,000.

**Cost.** Such a transaction can be shorter than `min-operations`, and its keys get fewer appends.

**Test.** `TransactionGeneratorTest.readsOfACorrectDatabaseFitIntoABatch`.

# The verifiers disagreed on an array as a claim

**Found by** an independent test of the checker.

**How it showed.** `verify` accepted a proof whose claim was `[kind, fields]`, and `tools/verify_proof.py` rejected it.

**Cause.** Jackson binds such an array to any polymorphic type, so edges, operations and clock evidence had the same defect. Two earlier leniencies, in outcomes and types, had each got a check of their own.

**Fix.** The bound proof is serialized again, and must equal the document. That replaces both checks. An empty `conflictingReads` is the one other spelling that the format allows.

**Test.** `ProofJsonTest.rejectsAnArrayOfKindAndFieldsInPlaceOfAnObject`, for every such object of every example.

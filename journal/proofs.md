# Proofs

A database developer has to accept an anomaly without trusting the checker or loading the history.

## Edges that need no claim of absence

Adya's edges join consecutive versions. "Nobody wrote in between" and "no read saw this append" are statements about the
whole history, which a small file cannot show. So every edge is transitive instead: a read contains an element, or lacks it.
The first sketch had a separate edge kind for unread appends. It was unnecessary: a read that contains `a` and lacks the
committed `b` orders them, whatever other reads saw.

The first-committer-wins edge looked valid under snapshot isolation only, which would have made a proof depend on the model.
It holds everywhere as a disjunction: a ww dependency, or else a G-single cycle of its two transactions. Capping the cycle's
severity at G-single keeps models out of the format. This edge proves violations in two public ArangoDB histories that Elle
reports as valid.

## Altered values

The rules cannot notice a change to a value that no edge uses. The options were:

- Quote only the operations that edges use. Rejected: the developer needs whole transactions, and minimality needs their
  other reads.
- A digest of the file. Chosen. It detects edits but not forgery; `verify --history` covers that.

A digest would also hide a broken rule from any test that alters a file. So `AlteredProofTest` recomputes the digest after it
alters each value of a claim, and `ProofVerifierTest` pairs each claim with histories that just fail to support it.

## Minimality

"No chord" is too strict: an rw chord can give a shorter cycle of a less severe class. Removing each transaction in turn
needs a reachability search for each rw edge. The verifier searches breadth-first for a shorter closed walk instead, with
one bit of state for the rw rule. It agrees with an enumeration of all simple cycles in 10,000 random histories, with
accepted and rejected cycles of all 15 types.

## Confirming against the history

A live check ranks transactions differently from a later check, so the ranks in a run's own proofs can miss. `verify --history`
then scanned the history from its start for each quoted transaction, and its filter, the process, passed nearly every block.
With the ranks of 50 proofs shifted by 1,000 in a history of 10 million, we stopped it after 10 minutes and 30 minutes of CPU
time. It now searches outward from the quoted rank, and compares process and wall time as columns: 3.6 s and 18 s of CPU
time, on the same busy machine. A claim of absence still decodes the whole history once.

## Fuzzing

The fuzz target repairs the digest, or no mutated input would reach the rules. Jazzer ran 5,476,682 inputs in 301 s through
the parser, the verifier and the explainer, with no finding.

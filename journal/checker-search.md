# Cycle search and minimization

## Problem

A verdict for 13 models needs the acyclicity of 12 graphs, with no window or timeout, in parallel, and with the same result for
any thread count.

## Strategies

All search depth-first over predecessors, one task for each page. Figures are for snapshot isolation on 20 million transactions,
with 3 threads on a busy machine, one run each. CPU time includes JIT compilation; node visits are exact. Each variant is a change
of a line or two in `DepthFirstSearch` or `RootSelector`, and was not committed.

| Roots | Ignored vertices | Visits | CPU |
|---|---|---|---|
| Every vertex | below the page | 29.1 million | 6.5 s |
| Every vertex | below the current root | 23.4 million | 3.3 s |
| Those with a higher-ranked predecessor | below the page | 15.3 million | 4.6 s |
| Those with a higher-ranked predecessor (chosen) | below the current root | 5.4 million | 2.2 s |

Raising the bound with each root keeps earlier marks valid, because the subgraph only shrinks.

With 10% timeouts, a tenth of which commit 4 million ranks late:

| Indeterminate transactions | Visits | CPU |
|---|---|---|
| Ranked like others | 99.4 million | 13.3 s |
| Never ignored, and roots only among themselves (chosen) | 7.4 million | 3.3 s |

Rejected on paper:
- Strongly connected components first. Stale reads make one giant component, so the second step has all the work again.
- A chain of tick vertices for real time. It must be sorted and stored, and a valid history almost never follows a real-time edge
  to a rank above the root.

## Bugs that random histories found

- A claim cited the wrong one of two reads of a key in one transaction.
- The shortcut for rereading an archived key skipped the G1b rule. Only tiny page and idle sizes reach it, so the tests vary them.
- "From the sweep on" and "the witness of a commit" were decided by rank, which is only a hint. Both hid lost writes.
- An append that the sweep lacked but that no clock measurement ordered was ignored. It now makes the verdict `unknown`.
- Keys with incompatible reads took four attempts. The search gives them no edges, but a verifier that sees only the proof derives
  a shorter cycle from them. Letting the minimizer use them produced G0 proofs that changed the verdict for read-uncommitted.
  Filtering such proofs, and then counting them as another type, still left 2 inconsistent results in a million histories. The
  cause was missing evidence, so a proof now cites the conflicting reads, and the filters are gone.
- Taking the shortest cycles of a page as examples hid 4 of 25 planted types behind more severe ones. An example now counts only if
  its transactions form no narrower cycle.

## Disagreement with Elle

Two public ArangoDB histories that Elle accepts, one under snapshot isolation and one under its strong form, are invalid here. In
both, a transaction reads a key and appends to it, another appends to it too, and no read orders the two. The first missed the
second's append, so under first-committer-wins it committed before the second started, and that edge closes a cycle.
`readerWithUnreadAppendCommitsBeforeOtherUnreadAppenders` is the smallest such history.

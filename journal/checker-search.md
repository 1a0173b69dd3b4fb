# Cycle search and minimization

## Problem

A verdict for 13 models needs the acyclicity of 12 graphs, with no window or timeout, in parallel, and with the same result for
any thread count.

## Strategies

Commit 9a43b19 has all of them, selected by `ISOPROOF_JAVA_OPTIONS=-Disoproof.searchStrategy=NAME`, and 47154a9 removes them. The
command is `bin/benchmark check --transactions 10m --scenario SCENARIO --check-options '--threads 2 --memory 4g'`, for snapshot
isolation. Every answer was right. A cell has millions of node visits, which are exact, and the search's thread-seconds over three
alternating runs. The machine was shared, and its load fell from run to run, so compare the lower ends.

| Name | Strategy | `standard` | `write-skew` | `timeouts` | `broken-database` |
|---|---|---|---|---|---|
| `PAGE_BOUND` | Every vertex is a root; ranks below the page are ignored | 14.5; 2.5–5.2 | 14.0; 2.2–3.7 | 14.8; 2.2–4.5 | 11.1; 1.9–7.4 |
| `EVERY_ROOT` | Ranks below the current root are ignored | 11.7; 1.5–3.1 | 12.2; 1.4–2.5 | 12.1; 1.7–3.9 | 11.1; 1.6–5.2 |
| `ONE_EDGE_ROOTS` | A root needs a higher-ranked or indeterminate predecessor | 2.7; 0.6–1.6 | 3.4; 0.9–5.1 | 3.8; 1.1–2.0 | 1.6; 0.8–3.5 |
| `TWO_EDGE_ROOTS` (chosen) | That predecessor needs one too | 0.1; 0.2–0.6 | 0.6; 0.4–1.4 | 1.8; 0.8–2.0 | 1.6; 0.7–4.4 |
| `RANKED_INDETERMINATE` | Indeterminate transactions below the root are ignored too | 0.1; 0.1–0.6 | 0.6; 0.3–1.1 | 47.8; 9.0–17.5 | 1.6; 0.9–3.4 |
| `SINGLE_PASS` | One thread, shared marks, ending at the first cycle of a type | 0.1; 0.2–0.4 | 0.3; 0.3–0.5 | 3.2; 0.6–2.1 | 0.5; 0.2–0.3 |
| `COMPONENTS_FIRST` | Strongly connected components on one thread, then roots within them | 0.0; 0.9–1.7 | 0.6; 1.3–2.8 | 0.0; 1.2–4.6 | 1.6; 11.5–16.4 |

- Raising the bound with each root keeps earlier marks valid, because the subgraph only shrinks.
- The second edge is examined when a page is built, which this table leaves out. At 180 million, search fell from 7.9 s of CPU to
  1.0 s, and building rose from 5.8 s to 8.3 s. With real-time order, a root is skipped if no such predecessor starts after a later
  transaction's end: 9.7 s fell to 4.8 s for all models.
- `SINGLE_PASS` does the least work. But none of it is parallel, it finds one example of a type instead of examples spread over the
  run, and a live check would have to repeat all of it. It remains the last resort for pages that exceed their budget.
- In `timeouts`, 1% of the transactions commit 2 million ranks late, and each of them is a root that reaches that far when ranked.
- Components cost 4 bytes of heap a vertex, and in a broken history one of them holds nearly everything. Its visits omit that pass.

Rejected on paper:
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

## The first short cycle

In a run with stale reads and a later loss of all data, every reported cycle spanned the loss. Its rw edges lead back to the first
transactions, so the search for examples spent each page's budget on them. Keeping the live check's candidates was rejected, because
a cold check would then give another result. The search now also bisects for the shortest prefix of the history that has a cycle
within two pages, below the end of all other examples. In that run, it adds the ranks 847 and 933 to examples that end at 4,880 or later.

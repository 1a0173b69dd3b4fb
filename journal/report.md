# The HTML report

## Problem

The page must stay under 5 MB for 360 million transactions, open offline, add no noticeable time to the verdict, and be
readable by someone who does not know Adya's names.

## Choices

| Question | Options | Choice |
|---|---|---|
| Source of the rate and latency plots | A second pass over the history; the coordinator's samples, one a second | Samples: their cost depends on the run's duration, not on its size. A Jepsen file has none, so it gets the second pass, up to 50 million transactions |
| Plotting | Static SVG; our own canvas code; uPlot | uPlot, embedded (50 KB). It has the zoom selection, logarithmic axes and a shared cursor |
| Cycles | Graphviz, as Elle does; a circle computed in Java | A proof's cycle is simple, so a circle is always a good layout, and nothing has to be installed |
| Anomalies that are not cycles | One drawing for each of 11 claims; one drawing of the operations on the anomaly's key | One drawing. Every such anomaly concerns one key |
| Size | Limit the number of examples; limit bytes | Bytes, shared equally among types. One cycle of 100 transactions with long keys is larger than many short ones together |

Only the chosen option in each row was built. Sizes: 0.3 MB for a 40-second run with five anomaly types, and 0.5 MB for a
database so broken that its `results.json` has 12 MB.

## What the screenshots showed

- The anomaly plot of a real ArangoDB history had all its markers in the first 4 of 110 seconds, which read as "the problem
  stopped". The checker now spreads its examples in small histories too, and the title says that they are examples.
- A latency sample between two intervals without transactions was invisible, because a line needs two points. Those are the
  samples during a partition. Isolated values now get a marker.
- With 105 units of arc for an edge, the labels of a 30-transaction cycle ran under the nodes. They get 175.
- With two measurements a point, the clock plot of a one-process run was noise. A point now has at least 20.
- A valid run printed "Weakest models violated: repeatable-read" directly under "valid". It now says "other models".

## The index

The first version parsed each earlier run's whole `results.json` at the end of every run. The 12 MB file above showed that
this would grow into seconds, so proofs are now the last field and the index stops reading there.

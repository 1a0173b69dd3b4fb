# Assembling a history from damaged copies

## Problem

Each recorder cuts its segments at other batches, so segments of two copies cannot replace one
another. Any copy may have holes. Opening 360 million transactions should take under a second.

## Options

| Option | Result |
|---|---|
| Merge all copies into one canonical order | Not built. Ranks would be the same from every copy, but converting to batches and back costs 1,600 ns a transaction, more than the whole check's budget |
| Verify all files on opening | Not built. It reads 5 GB twice on a machine whose page cache is smaller |
| **Plan from summaries, verify on reading, and rebuild only what is damaged** | Opens 5,547 segments in 0.36 s on 32 cores and 0.61 s on 2 |

The price is that gaps are final only after every block has been read, and that ranks depend on the
copy. Rows that no copy can supply keep their ranks as empty failed transactions. If a segment
disappears after it was read, its rebuilt form would have another row order, so reading fails instead.

## What failed

- The reader stopped loading copies once their summaries covered the seal. If the segment that should
  fill a hole had a good summary and a corrupt body, it reported a gap although a third copy was
  intact. The first 25 seeds of that test passed; 40 of 1,000 failed. It now loads all copies before
  it gives up on a range, and 1,000 seeds of each of three damage tests pass.
- Deleting the seal and the last segments from every copy of a real run gave `valid`: it looked like
  a run whose processes had all died. Each recorder now lists its stream lengths in its membership
  file, so only the end of an open log can vanish unnoticed, and only without a seal.

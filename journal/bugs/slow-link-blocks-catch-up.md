# A recorder behind a slow link never caught up

**Found by** reading, and reproduced by an independent test of the recording.

**How it showed.** At 2 Mbit/s, a recorder had 0.28 of 5.1 MB after 150 s, although its link had carried 35 MB.

**Cause.** `CatchUp` discarded a reply that missed its timeout, and any quick reply reset that to 1 s. The discarded replies filled the link. It also kept asking a source that had no segment, without limit.

**Fix.** Late replies are stored. While the source sends summaries, the timeout is at least three times as long as recent replies took, up to 60 s. A source without a segment for 4 s is left.

**Test.** `CatchUpTest.usesMostOfASlowLinkForNewBatches` and `asksAnotherPeerIfItsSourceNeverHasASegment`.

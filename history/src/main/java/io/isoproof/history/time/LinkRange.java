package io.isoproof.history.time;

import io.isoproof.history.batch.Handover;
import java.util.Comparator;

/**
 * Consecutive links from one clock to another. A link is a {@link Handover} that the reader derives
 * from two samples of a stream.
 *
 * @param firstOriginReading the origin clock's estimated reading when the first link ended. The
 *     link's own reading can be much older, if its process stalled
 * @param lastLink the greatest link in {@link #LINK_ORDER}
 */
record LinkRange(
    long firstOriginReading, long firstTargetReading, long lastTargetReading, Handover lastLink) {
  /** The greatest difference between the target readings of consecutive links in one range. */
  static final long MAX_GAP_MICROS = 1_000_000;

  /** Orders the links from one clock by their origin readings, and then longest first. */
  static final Comparator<Handover> LINK_ORDER =
      Comparator.comparingLong((Handover link) -> link.from().reading())
          .thenComparingLong(link -> link.from().sendStamp() - link.to().receiveStamp())
          .thenComparingInt(link -> link.to().stream())
          .thenComparingInt(link -> link.to().recorder())
          .thenComparingLong(link -> link.to().incarnation());

  LinkRange mergeWith(LinkRange other) {
    return new LinkRange(
        Math.min(firstOriginReading, other.firstOriginReading),
        Math.min(firstTargetReading, other.firstTargetReading),
        Math.max(lastTargetReading, other.lastTargetReading),
        LINK_ORDER.compare(lastLink, other.lastLink) < 0 ? other.lastLink : lastLink);
  }
}

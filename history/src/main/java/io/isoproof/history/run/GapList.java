package io.isoproof.history.run;

import io.isoproof.history.Gap;
import io.isoproof.history.segment.StreamRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Collects the gaps of a run, and merges adjacent missing ranges of a stream. Thread-safe. */
final class GapList {
  private final List<StreamRange> missingRanges = new ArrayList<>();
  private final List<Gap> otherGaps = new ArrayList<>();

  synchronized void addMissingRange(StreamRange range) {
    missingRanges.add(range);
  }

  synchronized void addGap(Gap gap) {
    otherGaps.add(gap);
  }

  synchronized boolean hasMissingRange(int stream) {
    return missingRanges.stream().anyMatch(range -> range.stream() == stream);
  }

  synchronized List<Gap> getGaps() {
    return Stream.concat(
            StreamRanges.mergeRanges(missingRanges.stream()).stream().map(GapList::describeRange),
            otherGaps.stream())
        .toList();
  }

  private static Gap describeRange(StreamRange range) {
    return new Gap(
        "stream " + range.stream(),
        range.from(),
        range.to() - 1,
        "Batches %s to %s of stream %s are missing or corrupt in every copy."
            .formatted(range.from(), range.to() - 1, range.stream()));
  }
}

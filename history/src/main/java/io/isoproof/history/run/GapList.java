package io.isoproof.history.run;

import io.isoproof.history.Gap;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.segment.StreamRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Collects the gaps of a run, and merges adjacent missing ranges of a stream. Thread-safe. */
final class GapList {
  private static final int MAX_SHOWN_CAUSE_COUNT = 5;

  private final List<StreamRange> missingRanges = new ArrayList<>();
  private final List<Gap> otherGaps = new ArrayList<>();
  private final Map<String, String> causesByFile = new TreeMap<>();

  synchronized void addMissingRange(StreamRange range) {
    missingRanges.add(range);
  }

  synchronized void addGap(Gap gap) {
    otherGaps.add(gap);
  }

  synchronized boolean hasMissingRange(int stream) {
    return missingRanges.stream().anyMatch(range -> range.stream() == stream);
  }

  /** Notes why {@code file} was left out. That is no gap if another copy has its batches. */
  synchronized void addReadFailure(String file, Exception cause) {
    causesByFile.putIfAbsent(
        file,
        cause instanceof HistoryFormatException
            ? String.valueOf(cause.getMessage())
            : cause.toString());
  }

  /** Returns the gaps. The first one's description also names the files that could not be read. */
  synchronized List<Gap> getGaps() {
    List<Gap> gaps = new ArrayList<>();
    StreamRanges.mergeRanges(missingRanges.stream())
        .forEach(range -> gaps.add(describeRange(range)));
    gaps.addAll(otherGaps);
    if (!gaps.isEmpty()) {
      Gap gap = gaps.getFirst();
      gaps.set(
          0,
          new Gap(gap.location(), gap.first(), gap.last(), gap.description() + describeCauses()));
    }
    return List.copyOf(gaps);
  }

  private String describeCauses() {
    int omittedCount = causesByFile.size() - MAX_SHOWN_CAUSE_COUNT;
    return causesByFile.entrySet().stream()
            .limit(MAX_SHOWN_CAUSE_COUNT)
            .map(entry -> " Cannot read %s: %s.".formatted(entry.getKey(), entry.getValue()))
            .collect(Collectors.joining())
        + (omittedCount > 0 ? " Cannot read " + omittedCount + " more files." : "");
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

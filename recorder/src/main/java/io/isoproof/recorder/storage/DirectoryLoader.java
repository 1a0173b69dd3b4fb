package io.isoproof.recorder.storage;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.SegmentBytes;
import io.isoproof.history.storage.LogFormat;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.recorder.protocol.InvocationCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills the catalog from a directory that any crash or damage may have left. Used once. */
final class DirectoryLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryLoader.class);
  private static final Pattern NUMBERED_FILE = Pattern.compile("(\\d{1,18})\\..*");

  private final Disk disk;
  private final FileCatalog catalog;
  private final InvocationCounter invocations;
  private final StoredSamples samples;

  DirectoryLoader(
      Disk disk, FileCatalog catalog, InvocationCounter invocations, StoredSamples samples) {
    this.invocations = invocations;
    this.disk = disk;
    this.catalog = catalog;
    this.samples = samples;
  }

  void loadFiles() {
    Set<Long> numbers = new TreeSet<>();
    for (String name : disk.listFiles()) {
      Matcher matcher = NUMBERED_FILE.matcher(name);
      if (matcher.matches()) {
        numbers.add(Long.parseLong(matcher.group(1)));
      }
    }
    numbers.forEach(catalog::reserveNumber);
    for (long number : numbers) {
      disk.getLength(RunLayout.getSegmentName(number))
          .ifPresent(length -> loadSegment(number, length));
      if (catalog.contains(number)) {
        disk.deleteFile(RunLayout.getLogName(number));
      } else {
        readLog(number).ifPresent(bytes -> loadLog(number, bytes));
      }
    }
  }

  /** Reads the header only; the {@link Scrubber} verifies the rest later. */
  private void loadSegment(long number, long byteCount) {
    String name = RunLayout.getSegmentName(number);
    SegmentBytes header =
        (offset, target, length) ->
            System.arraycopy(
                disk.readPrefix(name, offset + length).orElseThrow(), offset, target, 0, length);
    try {
      Segment segment = new Segment(header, byteCount);
      invocations.addSegment(segment);
      samples.addSegment(segment);
      catalog.put(new DataFile(number, true, StreamRanges.of(segment), byteCount));
    } catch (HistoryFormatException e) {
      quarantineFile(name, e);
    }
  }

  private Optional<byte[]> readLog(long number) {
    String name = RunLayout.getLogName(number);
    try {
      return disk.readFile(name);
    } catch (HistoryFormatException e) {
      quarantineFile(name, e);
      return Optional.empty();
    }
  }

  private void quarantineFile(String name, HistoryFormatException cause) {
    LOGGER.warn("{} is damaged: {}", name, cause.getMessage());
    catalog.quarantineFile(name);
  }

  private void loadLog(long number, byte[] bytes) {
    String name = RunLayout.getLogName(number);
    LogFormat.Scan scan = LogFormat.scanLog(bytes);
    scan.batches().forEach(invocations::addBatch);
    scan.batches().forEach(samples::addBatch);
    List<List<Batch>> runs = splitAtGaps(scan.batches());
    if (scan.condition() == LogFormat.Condition.CORRUPT || runs.size() > 1) {
      LOGGER.warn("{} is damaged; its first {} bytes are valid", name, scan.validLength());
      runs.forEach(this::writeLog);
      catalog.quarantineFile(name);
    } else if (runs.isEmpty()) {
      disk.deleteFile(name);
    } else {
      disk.syncFile(name);
      catalog.put(new DataFile(number, false, StreamRanges.of(scan.batches()), bytes.length));
    }
  }

  /** Splits {@code batches} into lists in which each stream's batches are consecutive. */
  private static List<List<Batch>> splitAtGaps(List<Batch> batches) {
    List<List<Batch>> runs = new ArrayList<>();
    StreamRanges.Builder ranges = null;
    for (Batch batch : batches) {
      if (ranges == null || !ranges.canAdd(batch)) {
        ranges = new StreamRanges.Builder();
        runs.add(new ArrayList<>());
      }
      ranges.add(batch);
      runs.getLast().add(batch);
    }
    return runs;
  }

  private void writeLog(List<Batch> batches) {
    OpenLog log = new OpenLog(disk, catalog.allocateNumber());
    batches.forEach(log::append);
    catalog.put(log.finish());
  }
}

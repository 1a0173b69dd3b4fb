package io.isoproof.history.run;

import static io.isoproof.history.codec.ByteReader.checkBound;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.LogFormat;
import io.isoproof.history.storage.Membership;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.history.storage.Seal;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One recorder's directory, which the recorder may still be writing. A file that cannot be read is
 * left out and counts as damage. The lock of the enclosing {@link RunCopies} guards an instance.
 */
final class RecorderCopy {
  private static final int MAX_METADATA_BYTES = 64 << 20;

  private final Path directory;
  private final GapList gaps;
  private final Map<String, OpenedFile> openedFiles = new ConcurrentHashMap<>();
  private volatile boolean damaged;
  private @Nullable String runId;
  private boolean controlStreamsSearched;

  private record OpenedFile(long length, long modificationTime, Segment segment) {}

  RecorderCopy(Path directory, GapList gaps) {
    this.gaps = gaps;
    this.directory = directory;
  }

  Optional<Seal> readSeal() {
    return readMetadata(RunLayout.SEAL_FILE, Seal.MAX_FILE_BYTES, Seal::fromBytes);
  }

  Optional<Membership> readMembership() {
    return readMetadata(RunLayout.MEMBERSHIP_FILE, MAX_METADATA_BYTES, Membership::fromBytes);
  }

  Path getDirectory() {
    return directory;
  }

  /** Returns the run that the state file names or, if that is lost, the control streams. */
  Optional<String> findRunId() {
    if (runId == null) {
      runId = readStateRunId().orElse(null);
    }
    if (runId == null && !controlStreamsSearched) {
      List<Segment> segments = scanFiles();
      controlStreamsSearched = !segments.isEmpty();
      runId = RunIdentity.findRecordedRunId(segments).orElse(null);
    }
    return Optional.ofNullable(runId);
  }

  /** The state file holds no batch, so its loss is no damage of the copy. */
  private Optional<String> readStateRunId() {
    try {
      return Optional.of(
          RunLayout.parseRunId(
              readFile(directory.resolve(RunLayout.STATE_FILE), MAX_METADATA_BYTES)));
    } catch (IOException | HistoryFormatException _) {
      return Optional.empty();
    }
  }

  /** Returns each recorder's placement epoch as this copy knows it, or none without a state. */
  List<Integer> readPlacementEpochs(int recorderCount) {
    try {
      return RunLayout.parsePlacementEpochs(
          readFile(directory.resolve(RunLayout.STATE_FILE), MAX_METADATA_BYTES), recorderCount);
    } catch (IOException | HistoryFormatException _) {
      return List.of();
    }
  }

  /** Returns whether any file that was read so far was corrupt or unreadable. */
  boolean isDamaged() {
    return damaged;
  }

  /** Returns the segment files in name order, assuming that known files have not changed. */
  List<Segment> listSegments() {
    return listSegments(_ -> false);
  }

  /** As {@link #listSegments()}, without the known segments that {@code isIgnored} accepts. */
  List<Segment> listSegments(Predicate<Segment> isIgnored) {
    List<String> names =
        listFileNames(RunLayout.SEGMENT_SUFFIX)
            .filter(
                name -> {
                  OpenedFile file = openedFiles.get(name);
                  return file == null || !isIgnored.test(file.segment());
                })
            .sorted()
            .toList();
    return names.parallelStream()
        .flatMap(name -> tryRead(directory.resolve(name), () -> openSegment(name)).stream())
        .toList();
  }

  /** Returns the segment files, followed by the logs converted to segments in memory. */
  List<Segment> scanFiles() {
    // Compaction creates a segment and then deletes its log, so this order misses no batch.
    List<Segment> logs =
        listFileNames(RunLayout.LOG_SUFFIX)
            .sorted()
            .map(directory::resolve)
            .flatMap(path -> tryRead(path, () -> convertLog(path)).orElse(List.of()).stream())
            .toList();
    openedFiles
        .entrySet()
        .removeIf(entry -> hasChanged(directory.resolve(entry.getKey()), entry.getValue()));
    return Stream.concat(listSegments().stream(), logs.stream()).toList();
  }

  private static boolean hasChanged(Path path, OpenedFile file) {
    return path.toFile().length() != file.length()
        || path.toFile().lastModified() != file.modificationTime();
  }

  private Segment openSegment(String name) throws IOException {
    OpenedFile file = openedFiles.get(name);
    if (file == null) {
      Path path = directory.resolve(name);
      file = new OpenedFile(Files.size(path), path.toFile().lastModified(), Segment.ofFile(path));
      openedFiles.put(name, file);
    }
    return file.segment();
  }

  /** Returns a log as one segment, or as several if a stream's batches are not consecutive. */
  private List<Segment> convertLog(Path path) throws IOException {
    LogFormat.Scan scan = LogFormat.scanLog(readFile(path, LogFormat.MAX_FILE_BYTES));
    if (scan.condition() == LogFormat.Condition.CORRUPT) {
      reportDamage(
          path, new HistoryFormatException("invalid record at byte " + scan.validLength()));
    }
    List<List<Batch>> groups = new ArrayList<>();
    Int2LongOpenHashMap nextSequences = new Int2LongOpenHashMap();
    for (Batch batch : scan.batches()) {
      if (groups.isEmpty()
          || nextSequences.getOrDefault(batch.stream(), batch.sequence()) != batch.sequence()) {
        groups.add(new ArrayList<>());
        nextSequences.clear();
      }
      groups.getLast().add(batch);
      nextSequences.put(batch.stream(), batch.sequence() + 1);
    }
    return groups.stream().map(Segments::encode).map(Segment::ofArray).toList();
  }

  private <T> Optional<T> readMetadata(String name, int maxLength, Function<byte[], T> parser) {
    Path path = directory.resolve(name);
    return tryRead(path, () -> parser.apply(readFile(path, maxLength)));
  }

  private Stream<String> listFileNames(String suffix) {
    return tryRead(directory, this::readFileNames).orElse(List.of()).stream()
        .filter(name -> name.endsWith(suffix));
  }

  private List<String> readFileNames() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).toList();
    }
  }

  private static byte[] readFile(Path path, int maxLength) throws IOException {
    checkBound("length of " + path, Files.size(path), maxLength);
    return Files.readAllBytes(path);
  }

  private interface FileRead<T> {
    T read() throws IOException;
  }

  private <T> Optional<T> tryRead(Path path, FileRead<T> action) {
    try {
      return Optional.of(action.read());
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException | UncheckedIOException | HistoryFormatException e) {
      reportDamage(path, e);
      return Optional.empty();
    }
  }

  private void reportDamage(Path path, Exception cause) {
    damaged = true;
    gaps.addReadFailure(path.toString(), cause);
  }
}

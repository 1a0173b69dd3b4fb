package io.isoproof.agent.log;

import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.protocol.LogMatch;
import io.isoproof.agent.protocol.LogStatus;
import io.isoproof.core.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the logs of one node, across its restarts and its agent's. Thread-safe. */
final class NodeLogs {
  /**
   * What a restarted agent continues from.
   *
   * @param initialCursors the ends of what the logs held before the run
   * @param logFileFound whether one of {@link LogSource#listLogFiles} has existed
   * @param gap why some lines can no longer be read
   * @param compressedIds identifies the compressed files that need no read
   * @param earlierLineDigests see {@link EarlierLines}
   */
  record State(
      String bootId,
      List<Cursor> initialCursors,
      List<Cursor> cursors,
      long lineCount,
      List<LogMatch> matches,
      boolean logFileFound,
      @Nullable String gap,
      @Nullable Set<String> compressedIds,
      @Nullable Set<UUID> earlierLineDigests) {}

  /** A kind of pattern that has no match yet. */
  private record Search(boolean crash, LineMatcher matcher) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeLogs.class);

  /** How often the plugin is asked for the paths, and the cursors are synced to disk. */
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long EARLIER_LINES_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final String node;
  private final LogSource source;
  private final Path stateFile;
  private final ReentrantLock lock = new ReentrantLock();
  private final LogFileSet files = new LogFileSet();
  private final List<Search> searches = new ArrayList<>();
  private final List<LogMatch> matches = new CopyOnWriteArrayList<>();
  private final List<Cursor> initialCursors = new ArrayList<>();
  private final EarlierLines earlierLines = new EarlierLines();
  private List<Path> logFiles = List.of();
  private long nextRefreshNanos = System.nanoTime();
  private @Nullable State storedState;
  private final AtomicLong lineCount = new AtomicLong();
  private boolean logFileFound;
  private @Nullable String gap;
  private boolean closed;
  private volatile boolean suspended;
  private volatile boolean crashPatternsIgnored;

  /** Continues from {@code stateFile}, if it exists. */
  NodeLogs(
      String node,
      LogSource source,
      Path stateFile,
      List<String> patterns,
      List<String> crashPatterns)
      throws IOException {
    this.node = node;
    this.source = source;
    this.stateFile = stateFile;
    if (Files.exists(stateFile)) {
      restoreState(DurableFiles.readJson(stateFile, State.class));
    }
    addSearch(false, patterns);
    addSearch(true, crashPatterns);
  }

  private void restoreState(State state) {
    // A power loss also shortens a log, by what the node had not synced.
    boolean sameBoot = state.bootId().equals(ProcessTree.CURRENT_BOOT_ID);
    state.cursors().forEach(cursor -> files.restoreCursor(cursor, sameBoot));
    initialCursors.addAll(state.initialCursors());
    matches.addAll(state.matches());
    lineCount.set(state.lineCount());
    logFileFound = state.logFileFound();
    gap = state.gap();
    files.restoreCompressedIds(state.compressedIds());
    earlierLines.restoreDigests(Objects.requireNonNullElse(state.earlierLineDigests(), Set.of()));
  }

  private void addSearch(boolean crash, List<String> patterns) {
    if (!patterns.isEmpty() && matches.stream().noneMatch(match -> match.crash() == crash)) {
      try {
        searches.add(new Search(crash, new LineMatcher(patterns, source::redactSecrets)));
      } catch (PatternSyntaxException e) {
        gap = "the pattern " + e.getPattern() + " is invalid: " + e.getDescription();
      }
    }
  }

  /** Leaves out what the logs hold now. Call it before any other method. */
  void skipExistingContent() {
    long deadlineNanos = System.nanoTime() + EARLIER_LINES_TIMEOUT_NANOS;
    try {
      logFiles = source.listLogFiles(node);
      files.skipExistingContent(listPaths());
      List<Path> currentFiles = LogPaths.listCurrentFiles(listPaths());
      for (LogFile file : files.getFiles()) {
        if (currentFiles.contains(file.getPath())) {
          file.readTail(
              EarlierLines.SEARCHED_BYTES,
              segment -> recordEarlierLine(file, segment),
              () -> System.nanoTime() - deadlineNanos > 0);
        }
      }
    } catch (IOException | UncheckedIOException | PatternSyntaxException e) {
      LOGGER.warn("Cannot find the earlier logs of {}: {}", node, e.toString());
    }
    initialCursors.addAll(files.listCursors());
  }

  private void recordEarlierLine(LogFile file, LogFile.Segment segment) throws IOException {
    try {
      if (searches.stream().anyMatch(search -> search.matcher().hasMatch(segment))) {
        earlierLines.addLine(file, segment);
      }
    } catch (StackOverflowError _) {
      // If the line is written again, matchSegment reports the overflow.
    }
  }

  List<LogMatch> getMatches() {
    return List.copyOf(matches);
  }

  /**
   * Reads what has been written since the last call, for at most about {@code timeout}.
   *
   * @param isLogComplete whether an unterminated last line counts as a line, because the node has
   *     exited or the run is ending
   */
  LogStatus readLogs(Duration timeout, boolean isLogComplete) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    if (!acquireLock(timeout)) {
      return createStatus("the patterns take too long to match");
    }
    try {
      if (closed) {
        return createStatus("the run has ended on its agent");
      }
      if (suspended) {
        return createStatus("its volume is not mounted");
      }
      return createStatus(readFiles(() -> System.nanoTime() - deadlineNanos > 0, isLogComplete));
    } catch (IOException | UncheckedIOException | PatternSyntaxException e) {
      return createStatus("cannot read its logs: " + source.redactSecrets(e.toString()));
    } finally {
      lock.unlock();
    }
  }

  /** Reads the logs of the stopped node, so that its start may overwrite them without a gap. */
  void readBeforeStart(Duration timeout) {
    if (acquireLock(timeout)) {
      try {
        readLogs(timeout, true);
        files.getFiles().forEach(LogFile::markWriterStopped);
      } finally {
        lock.unlock();
      }
    }
  }

  /** Reads the logs for at most about {@code timeout}, and closes them until they are resumed. */
  void suspendReading(Duration timeout) {
    lock.lock();
    try {
      readLogs(timeout, false);
      suspended = true;
      files.detachFiles();
    } catch (IOException e) {
      LOGGER.warn("Cannot close the logs of {}: {}", node, e.toString());
    } finally {
      lock.unlock();
    }
  }

  /** The cursors are stored, so that a restarted agent does not search ignored lines again. */
  void setCrashPatternsIgnored(boolean ignored) {
    lock.lock();
    try {
      if (crashPatternsIgnored && !ignored) {
        storeState();
      }
      crashPatternsIgnored = ignored;
    } finally {
      lock.unlock();
    }
  }

  void resumeReading() {
    suspended = false;
  }

  private boolean acquireLock(Duration timeout) {
    try {
      return lock.tryLock(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private LogStatus createStatus(@Nullable String problem) {
    return new LogStatus(node, lineCount.get(), getMatches(), problem);
  }

  /** Returns why a line may not have been read, if one may. */
  private @Nullable String readFiles(BooleanSupplier isExpired, boolean isLogComplete)
      throws IOException {
    if (searches.isEmpty()) {
      return gap;
    }
    boolean refreshDue = isLogComplete || System.nanoTime() - nextRefreshNanos >= 0;
    if (refreshDue) {
      logFiles = source.listLogFiles(node);
      nextRefreshNanos = System.nanoTime() + REFRESH_INTERVAL_NANOS;
    }
    for (int index = 0; index < logFiles.size() && !logFileFound; index++) {
      logFileFound = !LogPaths.listTextFiles(logFiles.get(index)).isEmpty();
    }
    List<Cursor> previousCursors = files.listCursors();
    List<LogFile> readableFiles = files.updateFiles(listPaths(), initialCursors);
    boolean filesChanged = !files.listCursors().equals(previousCursors);
    if (files.hasLostLines()) {
      gap = "a log was truncated or deleted before it was read to its end";
    }
    int previousMatchCount = matches.size();
    for (LogFile file : readableFiles) {
      lineCount.addAndGet(
          file.readLines(segment -> matchSegment(file, segment, isLogComplete), isExpired));
    }
    if (refreshDue || filesChanged || matches.size() > previousMatchCount) {
      storeState();
    }
    return findProblem(readableFiles);
  }

  private @Nullable String findProblem(List<LogFile> readFiles) {
    if (gap != null) {
      return gap;
    }
    if (!logFiles.isEmpty() && !logFileFound) {
      return "none of its log files exists: " + logFiles;
    }
    return readFiles.stream()
        .filter(LogFile::isBehind)
        .findFirst()
        .map(file -> file.getName() + " was written faster than it could be searched")
        .orElse(null);
  }

  private List<Path> listPaths() {
    return Stream.concat(Stream.of(source.resolveOutput(node)), logFiles.stream()).toList();
  }

  private void matchSegment(LogFile file, LogFile.Segment segment, boolean isLogComplete)
      throws IOException {
    String fileName = file.getName();
    for (int index = searches.size() - 1; index >= 0; index--) {
      Search search = searches.get(index);
      if (search.crash() && crashPatternsIgnored) {
        continue;
      }
      try {
        Optional<String> excerpt = search.matcher().findExcerpt(segment, isLogComplete);
        if (excerpt.isPresent() && !isRewrittenLine(file, segment, isLogComplete)) {
          matches.add(new LogMatch(node, search.crash(), fileName + ": " + excerpt.get()));
          searches.remove(index);
        }
      } catch (StackOverflowError _) {
        gap = "a pattern overflowed the stack on a long line of " + fileName;
      }
    }
  }

  /** A line after the end of a log's content from before the run was appended, not rewritten. */
  private boolean isRewrittenLine(LogFile file, LogFile.Segment segment, boolean isLogComplete)
      throws IOException {
    if (!earlierLines.containsLine(file, segment)
        && (isLogComplete || !earlierLines.mayBePartialLine(segment))) {
      return false;
    }
    long initialOffset = file.findLastOffset(initialCursors);
    return initialOffset == 0 || segment.offset() < initialOffset;
  }

  private void storeState() {
    State state =
        new State(
            ProcessTree.CURRENT_BOOT_ID,
            initialCursors,
            files.listCursors(),
            lineCount.get(),
            getMatches(),
            logFileFound,
            gap,
            files.getKnownCompressedIds(),
            earlierLines.getDigests());
    try {
      if (!state.equals(storedState)) {
        DurableFiles.writeJson(stateFile, state);
        storedState = state;
      }
    } catch (IOException e) {
      // A restarted agent reads some lines again.
      LOGGER.warn("Cannot store the position in the logs of {}: {}", node, e.toString());
    }
  }

  void closeFiles(Duration timeout) {
    if (acquireLock(timeout)) {
      try {
        closed = true;
        files.close();
      } catch (IOException e) {
        LOGGER.warn("Cannot close the logs of {}: {}", node, e.toString());
      } finally {
        lock.unlock();
      }
    }
  }
}

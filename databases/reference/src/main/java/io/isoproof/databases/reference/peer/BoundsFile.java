package io.isoproof.databases.reference.peer;

import io.isoproof.api.Node;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * The bounds on all of a node's votes and acknowledgements, in a file in shared memory. The file
 * outlives the process but not the kernel, and no restored disk brings back an old version. So it
 * is either absent or current, provided that each {@code add} method is called before the message
 * that it covers is sent. Thread-safe; no method acquires another lock while it holds this one.
 */
public final class BoundsFile implements AutoCloseable {
  private static final Path DIRECTORY = Path.of("/dev/shm");
  private static final String NAME_PREFIX = "isoproof-reference-";
  private static final Duration MAX_UNMODIFIED_AGE = Duration.ofDays(1);
  private static final int BYTE_COUNT = 4 * Long.BYTES;

  /** Unlike a channel, this stays open when a writing thread is interrupted. */
  private final RandomAccessFile file;

  private @Nullable RecoveryBounds earlierBounds;
  private RecoveryBounds boundsSinceStart = RecoveryBounds.INITIAL;

  /** Opens the file at {@code path}, or creates it without bounds. */
  public BoundsFile(Path path) throws IOException {
    try {
      Files.createFile(path);
    } catch (FileAlreadyExistsException e) {
      if (!Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS) || !isOwnedByThisUser(path)) {
        throw e;
      }
    }
    file = new RandomAccessFile(path.toFile(), "rw");
    if (file.length() == BYTE_COUNT) {
      earlierBounds =
          new RecoveryBounds(
              file.readLong(),
              file.readLong(),
              TermIndex.valueOf(file.readLong(), file.readLong()));
    }
  }

  /** Every user may create files in shared memory. */
  private static boolean isOwnedByThisUser(Path path) throws IOException {
    Path ownFile = Files.createTempFile(path.resolveSibling("."), NAME_PREFIX, null);
    try {
      return Files.getOwner(path).equals(Files.getOwner(ownFile));
    } finally {
      Files.delete(ownFile);
    }
  }

  public static Path resolvePath(String runId, Node node) {
    String identity = String.join(" ", runId, node.name(), node.formatAddress());
    return DIRECTORY.resolve(
        NAME_PREFIX + UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8)));
  }

  /** Deletes the files that killed agents have left. Deleting a file in use is safe too. */
  public static void deleteExpiredFiles() throws IOException {
    long minTimeMillis = System.currentTimeMillis() - MAX_UNMODIFIED_AGE.toMillis();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(DIRECTORY, NAME_PREFIX + "*")) {
      for (Path path : paths) {
        File expiredFile = path.toFile();
        if (expiredFile.lastModified() < minTimeMillis) {
          var _ = expiredFile.delete(); // Fails for another user's file.
        }
      }
    }
  }

  /** Declares that the node has never voted or acknowledged an entry, unless it has bounds. */
  public synchronized void initializeBounds() {
    if (earlierBounds == null) {
      limitEarlierBounds(RecoveryBounds.INITIAL);
    }
  }

  /** Returns the bounds on what the node did before this start, if they are known. */
  synchronized Optional<RecoveryBounds> getEarlierBounds() {
    return Optional.ofNullable(earlierBounds);
  }

  /** Adds further bounds on what the node did before this start. The lower of each pair is kept. */
  synchronized void limitEarlierBounds(RecoveryBounds bounds) {
    earlierBounds = earlierBounds == null ? bounds : earlierBounds.intersectWith(bounds);
    writeBounds();
  }

  /** Returns the highest term in which a candidate may hold a vote or pre-vote of this start. */
  synchronized long getProposedTerm() {
    return boundsSinceStart.voteTerm();
  }

  void addPreVote(long proposedTerm) {
    addBounds(new RecoveryBounds(0, proposedTerm, RecoveryBounds.NO_ENTRY));
  }

  /** Covers a vote in {@code term}, or a reply to its leader. */
  void addTerm(long term) {
    addBounds(new RecoveryBounds(term, term, RecoveryBounds.NO_ENTRY));
  }

  void addAcknowledgement(TermIndex entry) {
    addBounds(new RecoveryBounds(0, 0, entry));
  }

  /**
   * Covers a leader's count of its own log toward the commits so far. Its last entry would be too
   * high a bound: a crash can lose that entry before any node has synced it.
   */
  public void addCommittedEntries(RaftLog log) {
    long commitIndex = log.getLastCommittedIndex();
    // An entry that the log lacks is in the checkpoint, and was covered before it was applied.
    TermIndex entry = commitIndex < 0 ? null : log.getTermIndex(commitIndex);
    if (entry != null) {
      addAcknowledgement(entry);
    }
  }

  private synchronized void addBounds(RecoveryBounds bounds) {
    RecoveryBounds union = boundsSinceStart.uniteWith(bounds);
    if (!union.equals(boundsSinceStart)) {
      boundsSinceStart = union;
      writeBounds();
    }
  }

  /** Makes one system call within one page, which a signal cannot tear. */
  private void writeBounds() {
    if (earlierBounds == null) {
      return;
    }
    RecoveryBounds bounds = earlierBounds.uniteWith(boundsSinceStart);
    try {
      file.seek(0);
      file.write(
          ByteBuffer.allocate(BYTE_COUNT)
              .putLong(bounds.term())
              .putLong(bounds.voteTerm())
              .putLong(bounds.lastEntry().getTerm())
              .putLong(bounds.lastEntry().getIndex())
              .array());
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + bounds + " to " + DIRECTORY, e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }
}

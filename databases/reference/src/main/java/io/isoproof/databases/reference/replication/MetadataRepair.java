package io.isoproof.databases.reference.replication;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.LongAccumulator;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the file that holds the node's term and vote. On a full disk, Ratis replaces it with an
 * empty file, from which it cannot start. Immutable.
 *
 * <p>A repaired file can lack the last term and vote, as that of an old disk does. Every start
 * recovers bounds on both from the peers (journal/reference-recovery.md).
 */
final class MetadataRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataRepair.class);

  private final Path logDirectory;
  private final Path metadataFile;

  MetadataRepair(Path storageDirectory, RaftGroupId groupId) {
    logDirectory =
        storageDirectory.resolve(
            groupId.getUuid().toString(), RaftStorageDirectory.CURRENT_DIR_NAME);
    metadataFile = logDirectory.resolve("raft-meta");
  }

  /** Throws if a write has left the file empty. Ratis then starts no further election. */
  void checkFile() throws IOException {
    if (isFileEmpty()) {
      throw new IOException("Cannot save the term and the vote in " + metadataFile);
    }
  }

  /** Fills an empty file with the highest term of the checkpoint and the log, and no vote. */
  void repairFile(long checkpointTerm) throws IOException {
    if (isFileEmpty()) {
      long term = Math.max(checkpointTerm, readLastLogTerm());
      LOGGER.warn("{} is empty; continuing from term {}", metadataFile, term);
      Files.writeString(metadataFile, "term=" + term + "\nvotedFor=\n", StandardOpenOption.SYNC);
    }
  }

  private boolean isFileEmpty() throws IOException {
    return Files.exists(metadataFile) && Files.size(metadataFile) == 0;
  }

  private long readLastLogTerm() throws IOException {
    LongAccumulator maxTerm = new LongAccumulator(Math::max, 0);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(logDirectory)) {
      for (Path file : files) {
        LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
        if (segment != null) {
          LogSegment.readSegmentFile(
              file.toFile(),
              segment.getStartEnd(),
              RaftServerConfigKeys.Log.Appender.BUFFER_BYTE_LIMIT_DEFAULT,
              RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN,
              null,
              entry -> maxTerm.accumulate(entry.getTerm()));
        }
      }
    }
    return maxTerm.get();
  }
}

package io.isoproof.history.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.codec.ByteReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The names of the history's files under a run directory. Readers ignore all other names, so a file
 * can be written under a temporary name and then renamed.
 */
public final class RunLayout {
  /** The subdirectory of a run that holds one directory for each recorder. */
  public static final String RECORDERS_DIRECTORY = "recorders";

  public static final String SEAL_FILE = "seal";
  public static final String MEMBERSHIP_FILE = "membership";

  /**
   * Starts with a 4-byte length, the text of {@link #formatIdentity} and each recorder's 8-byte
   * incarnation, and ends with a checksum.
   */
  public static final String STATE_FILE = "state";

  /** The bits of an incarnation from this one up are its placement epoch. */
  public static final int PLACEMENT_EPOCH_SHIFT = 53;

  /** The JSON file in a run directory whose field {@code runId} identifies the run. */
  public static final String MANIFEST_FILE = "run.json";

  public static final String LOG_SUFFIX = ".log";
  public static final String SEGMENT_SUFFIX = ".segment";

  /** What a recorder appends to the name of a file in which it finds damage. */
  public static final String DAMAGED_SUFFIX = ".damaged";

  private static final Pattern IDENTITY =
      Pattern.compile("recorder \\d+ of \\d+ of run '(.*)' \\(format \\d+\\)", Pattern.DOTALL);

  private RunLayout() {}

  /** Returns the text that names the owner of a recorder's directory. */
  public static String formatIdentity(Membership membership, String runId, int version) {
    return String.format(
        Locale.ROOT,
        "recorder %d of %d of run '%s' (format %d)",
        membership.recorderIndex(),
        membership.recorderCount(),
        runId,
        version);
  }

  /** Returns the run ID in a state file, or throws {@link HistoryFormatException}. */
  public static String parseRunId(byte[] stateFile) {
    int length = parseIdentityLength(stateFile);
    Matcher identity = IDENTITY.matcher(new String(stateFile, Integer.BYTES, length, UTF_8));
    if (!identity.matches()) {
      throw new HistoryFormatException("the state file names no run");
    }
    return identity.group(1);
  }

  /**
   * Returns the latest placement epoch of each recorder that a state file knows, or throws {@link
   * HistoryFormatException}.
   */
  public static List<Integer> parsePlacementEpochs(byte[] stateFile, int recorderCount) {
    int offset = Integer.BYTES + parseIdentityLength(stateFile);
    ByteReader.checkBound(
        "recorder count", recorderCount, (stateFile.length - offset) / Long.BYTES);
    ByteBuffer buffer = ByteBuffer.wrap(stateFile);
    return IntStream.range(0, recorderCount)
        .mapToObj(
            index -> (int) (buffer.getLong(offset + index * Long.BYTES) >>> PLACEMENT_EPOCH_SHIFT))
        .toList();
  }

  private static int parseIdentityLength(byte[] stateFile) {
    int contentLength = ByteReader.ofChecksummed(stateFile).getRemaining();
    return (int)
        ByteReader.checkBound(
            "identity length", ByteBuffer.wrap(stateFile).getInt(), contentLength - Integer.BYTES);
  }

  public static String getLogName(long fileNumber) {
    return formatFileNumber(fileNumber) + LOG_SUFFIX;
  }

  public static String getSegmentName(long fileNumber) {
    return formatFileNumber(fileNumber) + SEGMENT_SUFFIX;
  }

  private static String formatFileNumber(long fileNumber) {
    return String.format(Locale.ROOT, "%010d", fileNumber);
  }
}

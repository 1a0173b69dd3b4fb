package io.isoproof.history.storage;

import java.util.Locale;

/**
 * The names of the history's files under a run directory. Readers ignore all other names, so a file
 * can be written under a temporary name and then renamed.
 */
public final class RunLayout {
  /** The subdirectory of a run that holds one directory for each recorder. */
  public static final String RECORDERS_DIRECTORY = "recorders";

  public static final String SEAL_FILE = "seal";
  public static final String MEMBERSHIP_FILE = "membership";
  public static final String LOG_SUFFIX = ".log";
  public static final String SEGMENT_SUFFIX = ".segment";

  private RunLayout() {}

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

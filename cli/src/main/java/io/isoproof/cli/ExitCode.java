package io.isoproof.cli;

/** Process exit codes. All except 3 and 4 have Jepsen's meaning. */
public final class ExitCode {
  public static final int VALID = 0;
  public static final int INVALID = 1;
  public static final int UNKNOWN = 2;
  public static final int STUCK_FAULT = 3;
  public static final int UNHEALTHY = 4;
  public static final int BAD_INPUT = 254;
  public static final int INTERNAL_ERROR = 255;

  /**
   * A JVM that fails exits with 0, 1 or 3 by itself. So a parent that passes the exit code on, such
   * as bin/isoproof, has this offset added to the codes of outcomes.
   */
  private static final int OFFSET = 100;

  private static final String OFFSET_PROPERTY = "launcher.exitCodeOffset";

  /** The JVM option for a child whose exit code goes to {@link #removeOffset}. */
  static final String OFFSET_OPTION = "-D" + OFFSET_PROPERTY + "=" + OFFSET;

  private ExitCode() {}

  /** Returns {@code exitCode}, but never {@link #VALID} after a failed write to standard output. */
  static int accountForOutputError(int exitCode) {
    return exitCode == VALID && System.out.checkError() ? BAD_INPUT : exitCode;
  }

  /** Returns the code with which this JVM exits to report {@code exitCode}. */
  static int addOffset(int exitCode) {
    return exitCode <= UNHEALTHY ? exitCode + Integer.getInteger(OFFSET_PROPERTY, 0) : exitCode;
  }

  /** Returns the exit code that a child with {@link #OFFSET_OPTION} reported. */
  static int removeOffset(int childExitCode) {
    if (childExitCode >= OFFSET && childExitCode <= OFFSET + UNHEALTHY) {
      return childExitCode - OFFSET;
    }
    return childExitCode <= UNHEALTHY ? INTERNAL_ERROR : childExitCode;
  }
}

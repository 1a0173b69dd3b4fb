package io.isoproof.cli;

/** Process exit codes. All except {@link #STUCK_FAULT} have Jepsen's meaning. */
public final class ExitCode {
  public static final int VALID = 0;
  public static final int INVALID = 1;
  public static final int UNKNOWN = 2;
  public static final int STUCK_FAULT = 3;
  public static final int BAD_INPUT = 254;
  public static final int INTERNAL_ERROR = 255;

  private ExitCode() {}
}

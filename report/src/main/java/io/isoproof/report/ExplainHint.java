package io.isoproof.report;

import io.isoproof.run.outcome.RunOutcome;

/** The command that a report suggests for a bug report. */
public final class ExplainHint {
  private ExplainHint() {}

  /** Returns whether {@code report} is that of a run which shows a defect of its database. */
  public static boolean appliesTo(Report report) {
    return report.isRun()
        && (!report.listProofFiles().isEmpty() || report.getKind() == RunOutcome.Kind.UNHEALTHY);
  }

  public static String formatCommand(String runPath) {
    return "isoproof explain " + Formats.quoteShellArgument(runPath) + " --directory bug-report";
  }
}

package io.isoproof.systemtests.audit;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The kinds of fault of the full audit, two of which are a user's shell commands. */
final class AuditedFaults {
  static final String IMPAIRING_KIND = "user-impair";
  static final String STOPPING_KIND = "user-stop";

  /** While a file of this name is among the {@link SharedFiles}, the heal commands fail. */
  static final String HEAL_BLOCKER = "heal-blocker";

  static final List<String> KINDS =
      List.of(
          "crash",
          "restart",
          "pause",
          "partition",
          "packet-loss",
          "delay",
          "bandwidth",
          "power-loss",
          "disk-stall",
          "disk-full",
          "disk-error",
          "step-down",
          "remove-member",
          "wipe",
          IMPAIRING_KIND,
          STOPPING_KIND);

  static final String COMMAND_FAULTS =
      "[%s, {kind: %s, effect: stops-node}]".formatted(IMPAIRING_KIND, STOPPING_KIND);

  private AuditedFaults() {}

  /** Returns the local options of the kinds in {@link #COMMAND_FAULTS}. */
  static Map<String, String> createCommandOptions(Path testDirectory) {
    Path directory = SharedFiles.resolveDirectory(testDirectory);
    String marker = directory + "/" + MarkingFault.SHELL_FILE_NAME;
    Map<String, String> options = new HashMap<>();
    for (String kind : List.of(IMPAIRING_KIND, STOPPING_KIND)) {
      options.put(kind + "-apply-command", "touch " + marker);
      options.put(kind + "-confirm-command", "test -e " + marker);
      options.put(
          kind + "-heal-command",
          "test ! -e %s && rm -f %s".formatted(directory.resolve(HEAL_BLOCKER), marker));
    }
    return options;
  }
}

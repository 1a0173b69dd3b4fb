package io.isoproof.agent.os;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** A kind of child JVM. Each has an options file in the installation's {@code conf/jvm}. */
public enum JvmRole {
  AGENT,
  COMMAND,
  COORDINATOR,
  LIVE_CHECKER,
  MONITOR,
  RECORDER,
  SUPERVISOR,
  WORKER;

  /** Returns this role's options for the java command, followed by {@code extraOptions}. */
  public List<String> listOptions(String... extraOptions) {
    List<String> options = new ArrayList<>(listProcessorCountOptions());
    options.add(formatFileOption("collector-reset"));
    options.add(formatFileOption(name().toLowerCase(Locale.ROOT).replace('_', '-')));
    options.addAll(listClassArchiveOptions());
    options.addAll(List.of(extraOptions));
    return options;
  }

  static String formatFileOption(String name) {
    return "@"
        + Path.of(System.getProperty("isoproof.home", ""), "conf", "jvm", name + ".options")
            .toAbsolutePath();
  }

  /** The launcher sets the property if bin/build-class-archives has archived this class path. */
  private List<String> listClassArchiveOptions() {
    String directory = System.getProperty("isoproof.classArchives");
    if (directory == null) {
      return List.of();
    }
    return switch (this) {
      case AGENT, COMMAND, COORDINATOR, SUPERVISOR, WORKER ->
          List.of("-XX:SharedArchiveFile=" + directory + "/default.jsa");
      case RECORDER -> List.of("-XX:SharedArchiveFile=" + directory + "/zgc.jsa");
      // The checker's reference size depends on the memory, and a monitor has another class path.
      case LIVE_CHECKER, MONITOR -> List.of();
    };
  }

  /** Returns the defaults that depend on this machine. The role's file can override them. */
  private List<String> listProcessorCountOptions() {
    return switch (this) {
      // Waking an idle carrier thread costs more than a transaction (journal/worker-threads.md).
      case WORKER ->
          List.of(
              "-Djdk.virtualThreadScheduler.parallelism="
                  + Math.min(4, Runtime.getRuntime().availableProcessors()));
      case AGENT, COMMAND, COORDINATOR, LIVE_CHECKER, MONITOR, RECORDER, SUPERVISOR -> List.of();
    };
  }
}

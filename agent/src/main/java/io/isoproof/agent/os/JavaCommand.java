package io.isoproof.agent.os;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds command lines that run {@code isoproof} with this JVM's runtime and class path. */
public final class JavaCommand {
  private static final String MAIN_CLASS = "io.isoproof.cli.Main";
  private static final List<String> INHERITED_PREFIXES =
      List.of("--", "-Disoproof.", "-Djava.io.tmpdir=");

  private JavaCommand() {}

  /**
   * Returns the command for {@code isoproof ARGUMENTS}. The child inherits this JVM's module
   * options and {@code isoproof.*} properties, but not its heap or collector settings.
   */
  public static List<String> createCommand(List<String> javaOptions, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    getJavaOptions().stream()
        .filter(option -> INHERITED_PREFIXES.stream().anyMatch(option::startsWith))
        .distinct()
        .forEach(command::add);
    command.add(JvmRole.formatFileOption("common"));
    command.addAll(javaOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), MAIN_CLASS));
    command.addAll(arguments);
    return command;
  }

  /** Returns the options with which this JVM was started. */
  public static List<String> getJavaOptions() {
    return ManagementFactory.getRuntimeMXBean().getInputArguments();
  }
}

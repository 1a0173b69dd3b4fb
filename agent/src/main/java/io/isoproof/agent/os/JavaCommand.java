package io.isoproof.agent.os;

import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Builds command lines that run {@code isoproof} with this JVM's runtime and class path. */
public final class JavaCommand {
  private static final String MAIN_CLASS = "io.isoproof.cli.Main";
  private static final String PROGRAM =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();
  private static final List<String> INHERITED_PREFIXES =
      List.of("--", "-Disoproof.", "-Djava.io.tmpdir=");

  private JavaCommand() {}

  /**
   * Returns the command for {@code isoproof ARGUMENTS}. The child inherits this JVM's module
   * options and {@code isoproof.*} properties, but not its heap or collector settings.
   */
  public static List<String> createCommand(List<String> javaOptions, List<String> arguments) {
    return createCommand(javaOptions, MAIN_CLASS, arguments);
  }

  /** Like {@link #createCommand(List, List)}, for another class on the same class path. */
  public static List<String> createCommand(
      List<String> javaOptions, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(PROGRAM);
    getJavaOptions().stream()
        .filter(option -> INHERITED_PREFIXES.stream().anyMatch(option::startsWith))
        .distinct()
        .forEach(command::add);
    command.add(JvmRole.formatFileOption("common"));
    command.addAll(javaOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
    command.addAll(arguments);
    return command;
  }

  /** Returns the command for {@code mainClass}, which needs only its own JAR and the JDK. */
  public static List<String> createStandaloneCommand(
      JvmRole role, Class<?> mainClass, String argument) {
    List<String> command = new ArrayList<>(List.of(PROGRAM, JvmRole.formatFileOption("common")));
    command.addAll(role.listOptions("-cp", findClassPathEntry(mainClass).toString()));
    command.addAll(List.of(mainClass.getName(), argument));
    return command;
  }

  /** A class from the archive of an installation that was moved has no code source. */
  private static Path findClassPathEntry(Class<?> type) {
    String name = type.getName().replace('.', '/') + ".class";
    String url = Objects.requireNonNull(type.getResource("/" + name)).toString();
    String root = url.substring(0, url.length() - name.length());
    return Path.of(URI.create(root.replaceFirst("^jar:(.*)!/$", "$1")));
  }

  /** Returns the options with which this JVM was started. */
  public static List<String> getJavaOptions() {
    return ManagementFactory.getRuntimeMXBean().getInputArguments();
  }
}

package io.isoproof.cli;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.network.PrivateNamespace;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.JavaCommand;
import io.isoproof.agent.os.JvmRole;
import io.isoproof.conformance.ConformanceRun;
import io.isoproof.conformance.checks.ConformanceResult.Status;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.run.config.TestFile;
import io.isoproof.run.config.TestFileParser;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "conformance",
    description = {
      "Exercises a database plugin under connection faults, and names its defects.",
      "Exits with 0 if every check passes, 1 if one fails, and 2 if one has no result."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  isoproof conformance examples/tutorial/python/redis.yaml",
      "  isoproof conformance test.yaml --set database.nodes=3"
    })
final class ConformanceCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec specification;

  @Parameters(
      arity = "0..1",
      paramLabel = "TEST.yaml",
      description =
          "The test file that names the plugin and its database. Default: the reference store.")
  @Nullable Path testFile;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Overrides a key of the test file, such as workload.timeout=500ms.")
  Map<String, String> overrides = new LinkedHashMap<>();

  @Option(
      names = "--node-directory",
      hidden = true,
      description = "Set for the child process in the private namespace.")
  @Nullable Path nodeDirectory;

  @Override
  public Integer call() throws InterruptedException {
    return RunLauncher.translateErrors(
        Path.of(System.getProperty("java.io.tmpdir")),
        () -> {
          TestFileParser parser = new TestFileParser();
          overrides.forEach((key, value) -> parser.addOverride("--set", key, value));
          TestFile test = parser.parseTestFile(testFile);
          return nodeDirectory == null
              ? runInTemporaryDirectory(test)
              : runChecks(test, nodeDirectory);
        });
  }

  /** The directory has mount points inside the namespace, so only this process can delete it. */
  private int runInTemporaryDirectory(TestFile test) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("isoproof-conformance-");
    // A node may run as another user, who must be able to reach the node's directory.
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));
    List<String> prefix = createNamespacePrefix(test);
    int exitCode =
        prefix.isEmpty() ? runChecks(test, directory) : repeatInNamespace(prefix, directory);
    if (exitCode == ExitCode.VALID || !test.configuration().database().managesNodes()) {
      DurableFiles.deleteRecursively(directory);
    } else {
      DurableFiles.deleteRecursively(directory.resolve("nodes"));
      System.err.println("The nodes' logs are in " + directory.resolve("logs"));
    }
    return exitCode;
  }

  /**
   * Returns the prefix for a private network in which the proxy can intercept the nodes' addresses.
   */
  private static List<String> createNamespacePrefix(TestFile test) {
    try {
      return test.configuration().database().managesNodes()
              && !test.localSettings().hostNetwork()
              && Commands.findProgram("nft").isPresent()
          ? PrivateNamespace.createCommandPrefix()
          : List.of();
    } catch (IOException _) {
      return List.of(); // The plugin gets the proxy's addresses instead.
    }
  }

  private int repeatInNamespace(List<String> prefix, Path directory)
      throws IOException, InterruptedException {
    List<String> arguments =
        new ArrayList<>(
            requireNonNull(specification).root().commandLine().getParseResult().originalArgs());
    arguments.add(1, "--node-directory=" + directory);
    Process child =
        new ProcessBuilder(
                Commands.concatenate(
                    prefix,
                    JavaCommand.createCommand(
                        JvmRole.COMMAND.listOptions(ExitCode.OFFSET_OPTION), arguments)))
            .inheritIO()
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(child::destroy));
    return ExitCode.removeOffset(child.waitFor());
  }

  private static int runChecks(TestFile test, Path directory) throws InterruptedException {
    List<Status> statuses = new ArrayList<>();
    PrintStream output = System.out;
    new ConformanceRun(test)
        .runChecks(
            directory,
            result -> {
              statuses.add(result.status());
              output.printf(
                  "%-7s %-15s %s%n", result.status(), result.checkName(), result.detail());
            });
    int passedCount = Collections.frequency(statuses, Status.PASS);
    output.printf("%d of %d checks passed%n", passedCount, statuses.size());

    return switch (Collections.max(statuses)) {
      case PASS, SKIP -> ExitCode.VALID;
      case UNKNOWN -> ExitCode.UNKNOWN;
      case FAIL -> ExitCode.INVALID;
    };
  }
}

package io.isoproof.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Plugins;
import io.isoproof.api.support.ErrorMessages;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.network.NetworkStreamWriter;
import io.isoproof.transport.Json;
import io.isoproof.workload.SecretRedactor;
import io.isoproof.workload.WorkerConfiguration;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.worker.WorkerProcess;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;

/** The worker role: JSON lines in from the agent, JSON status lines out. */
@Command(name = "worker", hidden = true, description = "Runs a worker process. Agents start it.")
public final class WorkerCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException, InterruptedException {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    PrintWriter output = new PrintWriter(System.out, true, UTF_8);
    // What a plugin prints must not mix with the status lines.
    System.setOut(System.err);
    String firstLine = input.readLine();
    if (firstLine == null) {
      throw new BadInputException("expected a worker configuration on standard input");
    }
    WorkerConfiguration configuration = Json.MAPPER.readValue(firstLine, WorkerConfiguration.class);
    DatabasePlugin plugin =
        Plugins.loadPlugin(
            configuration.pluginName(), configuration.pluginJars().stream().map(Path::of).toList());
    new SecretRedactor(plugin, configuration.cluster()).redactStandardStreams();
    try (WorkerProcess process =
        new WorkerProcess(
            configuration,
            plugin,
            (clock, listener) ->
                new NetworkStreamWriter(
                    configuration.recorders(),
                    configuration.parameters().streamId(),
                    configuration.createRelayPlan(),
                    clock,
                    listener),
            status -> output.println(Json.MAPPER.valueToTree(status).toString()))) {
      Thread.ofPlatform().name("requests").daemon().start(() -> relayRequests(input, process));
      process.awaitTermination();
      return ExitCode.VALID;
    } catch (ExecutionException | RuntimeException e) {
      if (e.getCause() instanceof RecordingException failure
          && failure.getReason() == RecordingException.Reason.FENCED) {
        // The seal does not wait for worker processes, so it can precede the request to exit.
        System.err.println("Exiting: " + ErrorMessages.describeError(failure));
        return ExitCode.VALID;
      }
      e.printStackTrace(System.err);
      return ExitCode.INTERNAL_ERROR;
    }
  }

  private static void relayRequests(BufferedReader input, WorkerProcess process) {
    try {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        process.submitRequest(Json.MAPPER.readValue(line, WorkerRequest.class));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      process.submitRequest(new WorkerRequest.Exit());
    }
  }
}

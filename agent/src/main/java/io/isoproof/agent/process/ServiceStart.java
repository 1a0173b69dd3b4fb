package io.isoproof.agent.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.Fault.ProcessFault;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.DurableFiles;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.service.ProcessControl;
import io.isoproof.agent.service.ProcessRecord;
import io.isoproof.api.NodeCommand;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a node whose start command returns, and finds its main process. */
record ServiceStart(String name, NodeCommand.Service command, Path workingDirectory) {
  private static final Duration SERVICE_PID_TIMEOUT = Duration.ofSeconds(10);

  ProcessTree startService(Path logFile) throws IOException {
    Commands.runWithLog(command.startCommand(), workingDirectory, logFile);
    return ProcessTree.identify(awaitServicePid(), UUID.randomUUID().toString());
  }

  /** A daemon may write its PID file only after the start command has returned. */
  private long awaitServicePid() throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command.processIdCommand()).directory(workingDirectory.toFile());
    StringBuilder output = new StringBuilder();
    Polling.Condition printsLivePid =
        () -> {
          output.setLength(0);
          try {
            output.append(Commands.runCommand(builder, ""));
          } catch (IOException e) {
            output.append(e.getMessage());
          }
          return output.toString().matches("[0-9]{1,9}")
              && ProcessEntry.find(Long.parseLong(output.toString()))
                  .filter(ProcessEntry::isAlive)
                  .isPresent();
        };
    if (!Polling.waitUntil(SERVICE_PID_TIMEOUT, printsLivePid)) {
      throw new IOException(
          "The process ID command of "
              + name
              + " printed '"
              + output
              + "', which is no running process");
    }
    return Long.parseLong(output.toString());
  }
}

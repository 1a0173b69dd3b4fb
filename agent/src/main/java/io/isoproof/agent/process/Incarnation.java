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

  /**
   * One start of a process.
   *
   * @param stopCommand the command that stops a service, or empty to send {@code stopSignal}
   * @param displayedCommand the start command as shell text, without secrets
   */
  record Incarnation(
      ProcessTree tree,
      Signal stopSignal,
      List<String> stopCommand,
      String workingDirectory,
      String displayedCommand) {}


package io.isoproof.agent;

import com.sun.management.OperatingSystemMXBean;
import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.kind.FaultImplementations;
import io.isoproof.agent.network.Network;
import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.DiskSpace;
import io.isoproof.api.FaultType;
import io.isoproof.api.LinkFaultType;
import io.isoproof.core.config.OptionDigests;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.fault.FaultTypes;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The facts about an agent's machine that do not change while the agent runs. */
public record Machine(
    AgentConfiguration configuration,
    boolean nodeNamespaces,
    Map<String, String> missingRequirements,
    Map<String, Map<String, String>> optionDigests) {
  /** The version of Isoproof that this process runs. */
  public static final String VERSION =
      Objects.requireNonNullElse(
          Machine.class.getPackage().getImplementationVersion(), "development");

  static Machine inspectMachine(AgentConfiguration configuration) throws IOException {
    Optional<String> networkProblem = Network.findMissingRequirement(configuration);
    Map<String, String> missing = new TreeMap<>();
    for (FaultType type : FaultTypes.BUILT_IN) {
      networkProblem
          .filter(_ -> type instanceof LinkFaultType)
          .or(
              () ->
                  // Asking the kernel for queues is slow, so only a run that needs them does it.
                  FaultTypes.requiresQueue(type.getName())
                      ? Optional.ofNullable(missing.get(FaultTypes.PACKET_LOSS.getName()))
                      : FaultImplementations.findMissingRequirement(type))
          .ifPresent(reason -> missing.put(type.getName(), reason));
    }

    Map<String, Map<String, String>> optionDigests = new TreeMap<>();
    if (configuration.ownerPid() == null) { // A local run's agent has the test file's options.
      optionDigests.putAll(configuration.databaseOptions());
      optionDigests.replaceAll((_, options) -> OptionDigests.computeFleetDigests(options));
    }
    return new Machine(
        configuration, Network.usesNodeNamespaces(configuration), missing, optionDigests);
  }

  AgentDescription createDescription(
      String defaultHost,
      @Nullable RunAssignment activeRun,
      long epoch,
      AgentDescription.Availability availability)
      throws IOException {
    DiskSpace space =
        measureDiskSpace(
            configuration, Files.createDirectories(Path.of(configuration.directory())));
    return new AgentDescription(
        configuration.name(),
        VERSION,
        Objects.requireNonNullElse(configuration.host(), defaultHost),
        configuration.firstPort(),
        nodeNamespaces,
        configuration.roles(),
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        space.freeBytes(),
        space.freeScratchBytes(),
        missingRequirements,
        configuration.directory(),
        activeRun,
        epoch,
        availability,
        optionDigests);
  }

  /** Measures the space of an agent whose runs are on the file system of {@code directory}. */
  public static DiskSpace measureDiskSpace(AgentConfiguration configuration, Path directory)
      throws IOException {
    String scratchDirectory = configuration.scratchDirectory();
    long freeBytes = directory.toFile().getUsableSpace();
    if (scratchDirectory == null
        || readDeviceId(Path.of(scratchDirectory)).equals(readDeviceId(directory))) {
      return new DiskSpace(freeBytes, null);
    }
    return new DiskSpace(freeBytes, new File(scratchDirectory).getUsableSpace());
  }

  private static Object readDeviceId(Path path) throws IOException {
    return Files.getAttribute(path, "unix:dev");
  }
}

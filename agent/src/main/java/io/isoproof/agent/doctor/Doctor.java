package io.isoproof.agent.doctor;

import static io.isoproof.agent.doctor.Finding.Severity.ERROR;
import static io.isoproof.agent.doctor.Finding.Severity.WARNING;
import static io.isoproof.agent.doctor.Finding.runCheck;

import io.isoproof.agent.Agent;
import io.isoproof.agent.AgentCleanup;
import io.isoproof.agent.Machine;
import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.network.Network;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.process.PluginSettings;
import io.isoproof.agent.protocol.AgentProtocols;
import io.isoproof.agent.protocol.DiskSpace;
import io.isoproof.history.codec.CompressionLibrary;
import io.isoproof.transport.Addresses;
import io.isoproof.transport.ConnectionHandler;
import io.isoproof.transport.Credentials;
import io.isoproof.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Examines this machine for fleet runs if {@code configuration} names a coordinator, and otherwise
 * for local runs.
 *
 * @param directory where runs store their data
 * @param historyBytes the disk space that the planned run's recorders need there, or 0 if unknown
 * @param scratchBytes the disk space that its live checker needs on this machine
 * @param plannedFaults null without a test file
 */
public record Doctor(
    AgentConfiguration configuration,
    Path directory,
    long historyBytes,
    long scratchBytes,
    @Nullable PlannedFaults plannedFaults) {
  private static final int CAP_SYS_PTRACE = 19;

  public List<Finding> examineMachine() {
    List<Finding> findings = new ArrayList<>();
    findings.add(runCheck("versions", ERROR, Doctor::describeVersions));
    findings.add(runCheck("programs", ERROR, Doctor::checkPrograms));
    findings.add(runCheck("libraries", ERROR, Doctor::checkLibraries));
    findings.add(
        runCheck(
            "plugins", ERROR, () -> String.join(", ", PluginSettings.checkPlugins(configuration))));
    if (!configuration.coordinators().isEmpty()) {
      findings.addAll(examineForFleetRuns());
    }
    findings.add(
        runCheck(
            "node processes",
            configuration.firewall() ? ERROR : WARNING,
            Doctor::checkProcessAccess));
    findings.addAll(new FaultExamination(configuration, plannedFaults).examineKinds());
    findings.add(runCheck("disk", ERROR, this::checkDisk));
    findings.add(runCheck("earlier runs", ERROR, this::checkEarlierRuns));
    return findings;
  }

  private static String describeVersions() {
    return "Isoproof %s, Java %s, Linux %s"
        .formatted(Machine.VERSION, Runtime.version(), System.getProperty("os.version"));
  }

  private static String checkPrograms() throws IOException {
    Commands.requireProgram("bash", "bash");
    for (String name : List.of("setsid", "setpriv", "unshare", "nsenter")) {
      Commands.requireProgram(name, "util-linux");
    }
    return "bash and util-linux are installed";
  }

  private static String checkLibraries() throws IOException {
    CompressionLibrary.loadLibrary();
    return "native libraries load from " + System.getProperty("java.io.tmpdir");
  }

  /** Only root starts nodes under another user or group, whose sockets /proc then hides. */
  private static String checkProcessAccess() throws IOException {
    ProcessEntry process = ProcessEntry.readCurrent();
    if (process.readUserId().orElseThrow() == 0 && !process.hasCapability(CAP_SYS_PTRACE)) {
      throw new IOException(
          "CAP_SYS_PTRACE is missing, so no fault can be confirmed on a server that runs under another user or group. Grant it, as with 'docker run --cap-add SYS_PTRACE'");
    }
    return "the agent can find the servers among its nodes' processes";
  }

  private List<Finding> examineForFleetRuns() {
    List<Finding> findings = new ArrayList<>();
    if (configuration.firewall()) {
      findings.add(runCheck("firewall", ERROR, this::checkFirewall));
    }
    findings.add(runCheck("credentials", ERROR, this::checkCredentials));
    if (findings.getLast().severity() != ERROR) {
      for (String address : configuration.coordinators()) {
        findings.add(runCheck("coordinator", WARNING, () -> checkCoordinator(address)));
      }
    }
    return findings;
  }

  private String checkFirewall() throws IOException {
    String problem = Network.findMissingRequirement(configuration).orElse(null);
    if (problem != null) {
      throw new IOException(problem);
    }
    return "the agent can filter packets";
  }

  private String checkCredentials() throws IOException {
    Agent.openTransport(configuration).close();
    Path credentials = configuration.resolveCredentials();
    return credentials == null
        ? "not needed on loopback"
        : "valid until " + Credentials.readExpiry(credentials);
  }

  /** Completes the handshakes but does not register, so a run in progress is not affected. */
  private String checkCoordinator(String address) throws IOException {
    try (Transport transport = Agent.openTransport(configuration)) {
      transport
          .connect(Addresses.parse(address), AgentProtocols.AGENT, new ConnectionHandler() {})
          .join()
          .close();
      return address + " accepts this machine";
    } catch (CompletionException e) {
      String reason = Objects.requireNonNullElse(e.getCause(), e).getMessage();
      throw new IOException(address + " (listens only during a run): " + reason, e);
    }
  }

  private String checkDisk() throws IOException {
    Path existing = directory.toAbsolutePath();
    while (!Files.exists(existing) && existing.getParent() != null) {
      existing = existing.getParent();
    }
    if (!Files.isDirectory(existing) || !Files.isWritable(existing)) {
      throw new IOException(existing + " is not a writable directory");
    }
    DiskSpace space = Machine.measureDiskSpace(configuration, existing);
    String summary = formatGigabytes(space.freeBytes()) + " free for " + directory;
    if (space.freeScratchBytes() != null) {
      summary +=
          ", and "
              + formatGigabytes(space.freeScratchBytes())
              + " for "
              + configuration.scratchDirectory();
    }
    if (historyBytes > 0) {
      summary += "; the planned history needs " + formatGigabytes(historyBytes);
    }
    if (scratchBytes > 0) {
      summary += ", and the live checker " + formatGigabytes(scratchBytes);
    }
    if (!space.canHold(historyBytes, scratchBytes)) {
      throw new IOException(summary + ". Delete old runs, or lower the duration or the rate");
    }
    return summary;
  }

  private static String formatGigabytes(long bytes) {
    return String.format(Locale.ROOT, "%.2f GB", bytes / 1e9);
  }

  private String checkEarlierRuns() throws IOException {
    List<String> leftovers = AgentCleanup.describeLeftovers(directory);
    if (!leftovers.isEmpty()) {
      throw new IOException(String.join("\n", leftovers));
    }
    return "no process or fault is left";
  }
}

package io.isoproof.cli;

import io.isoproof.agent.Agent;
import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.history.codec.CompressionLibrary;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs a machine's agent. */
@Command(
    name = "agent",
    description = {
      "Serves runs on this machine until it is terminated.",
      "It connects to the coordinator, supervises processes and applies faults. SIGTERM heals all faults and stops those processes."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  isoproof agent --coordinator ci:7000 --credentials credentials --firewall",
      "  isoproof agent --configuration /etc/isoproof/agent.yaml"
    })
final class AgentCommand implements Callable<Integer> {
  @Mixin private AgentOptions options = new AgentOptions();

  @Override
  public Integer call() throws InterruptedException {
    try {
      AgentConfiguration configuration = options.loadConfiguration();
      if (configuration.ownerPid() == null) { // A local run has checked this already.
        CompressionLibrary.loadLibrary();
      }
      Agent.runUntilTerminated(configuration);
    } catch (FileSystemException e) {
      throw FileErrors.createBadInput(Path.of(String.valueOf(e.getFile())), e);
    } catch (IOException e) {
      throw new BadInputException(e);
    }
    return 0;
  }
}

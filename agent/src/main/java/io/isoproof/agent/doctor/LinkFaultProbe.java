package io.isoproof.agent.doctor;

import io.isoproof.agent.kind.FaultImplementations;
import io.isoproof.agent.network.PrivateNamespace;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.JavaCommand;
import io.isoproof.agent.os.JvmRole;
import io.isoproof.api.FaultType;
import io.isoproof.api.LinkFaultType;
import io.isoproof.core.fault.FaultTypes;
import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** Checks the kinds of fault on links in a private namespace, with a local run's privileges. */
public final class LinkFaultProbe {
  private LinkFaultProbe() {}

  static List<FaultType> listTypes() {
    return FaultTypes.BUILT_IN.stream().filter(LinkFaultType.class::isInstance).toList();
  }

  /**
   * Returns what each kind lacks, if anything.
   *
   * @throws IOException with the remedy, if a local run can apply none of them
   */
  static Map<String, String> findProblemsByKind() throws IOException {
    Properties problems = new Properties();
    problems.load(
        new StringReader(
            Commands.runCommand(
                Commands.concatenate(
                    PrivateNamespace.createCommandPrefix(),
                    JavaCommand.createCommand(
                        JvmRole.AGENT.listOptions(), LinkFaultProbe.class.getName(), List.of())))));
    Map<String, String> problemsByKind = new TreeMap<>();
    problems.forEach((kind, problem) -> problemsByKind.put((String) kind, (String) problem));
    return problemsByKind;
  }

  public static void main(String[] arguments) throws IOException {
    Properties problems = new Properties();
    for (FaultType type : listTypes()) {
      FaultImplementations.findMissingRequirement(type)
          .ifPresent(text -> problems.setProperty(type.getName(), text));
    }
    problems.store(System.out, null);
  }
}

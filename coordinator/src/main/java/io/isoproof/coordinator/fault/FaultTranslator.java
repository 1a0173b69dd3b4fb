package io.isoproof.coordinator.fault;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.Link;
import io.isoproof.run.schedule.FaultSpecification;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Splits a fault with resolved targets into the part that each agent applies.
 *
 * @param clientAgents the agents whose machines a cut of the clients concerns
 * @param agentByProcess the agent of each process whose agent is reachable
 */
public record FaultTranslator(
    List<String> nodeNames, Set<String> clientAgents, Map<String, String> agentByProcess) {

  /** Returns each agent's part, by agent name. Not for the roles agent and coordinator. */
  public SortedMap<String, Fault> translateFault(FaultSpecification fault) {
    String kind = fault.kind();
    Map<String, String> parameters = fault.parameters();
    if (fault.affectsNodeLinks()) {
      return createParts(
          groupLinks(fault), links -> new Fault.LinkFault(kind, parameters, links, Map.of()));
    }
    return createParts(
        groupTargets(fault),
        names ->
            fault.impairsLinks()
                ? new Fault.RecorderPartition(kind, parameters, names)
                : new Fault.ProcessFault(kind, parameters, names));
  }

  private static <T> SortedMap<String, Fault> createParts(
      Map<String, List<T>> itemsByAgent, Function<List<T>, Fault> factory) {
    SortedMap<String, Fault> parts = new TreeMap<>();
    itemsByAgent.forEach((agent, items) -> parts.put(agent, factory.apply(items)));
    return parts;
  }

  private Map<String, List<String>> groupTargets(FaultSpecification fault) {
    return fault.targets().stream()
        .filter(agentByProcess::containsKey)
        .collect(Collectors.groupingBy(agentByProcess::get));
  }

  /** Gives each affected link to the agents at both of its ends. */
  private Map<String, List<Link>> groupLinks(FaultSpecification fault) {
    Map<String, List<Link>> linksByAgent = new HashMap<>();
    Function<String, List<Link>> linksOfProcess =
        name -> linksByAgent.computeIfAbsent(agentByProcess.get(name), _ -> new ArrayList<>());
    if (fault.affectsClientLinks()) {
      addClientLinks(fault, linksByAgent);
    } else {
      addNodeLinks(fault, linksOfProcess);
    }
    linksByAgent.values().removeIf(List::isEmpty);
    return linksByAgent;
  }

  private void addClientLinks(FaultSpecification fault, Map<String, List<Link>> linksByAgent) {
    groupTargets(fault)
        .forEach(
            (nodeAgent, nodes) -> {
              List<Link> links =
                  nodes.stream()
                      .map(node -> new Link(Link.CLIENTS, node))
                      .flatMap(link -> Stream.of(link, link.reverse()))
                      .toList();
              Stream.concat(Stream.of(nodeAgent), clientAgents.stream())
                  .distinct()
                  .forEach(
                      agent ->
                          linksByAgent
                              .computeIfAbsent(agent, _ -> new ArrayList<>())
                              .addAll(links));
            });
  }

  private record Endpoint(String name, String agent, int targetIndex, List<Link> agentLinks) {}

  private void addNodeLinks(FaultSpecification fault, Function<String, List<Link>> linksOfProcess) {
    List<Endpoint> endpoints =
        nodeNames.stream()
            .filter(agentByProcess::containsKey)
            .map(
                name ->
                    new Endpoint(
                        name,
                        requireNonNull(agentByProcess.get(name)),
                        fault.targets().indexOf(name),
                        linksOfProcess.apply(name)))
            .toList();
    for (Endpoint sender : endpoints) {
      for (Endpoint receiver : endpoints) {
        if (affectsLink(fault, sender.targetIndex(), receiver.targetIndex())) {
          Link link = new Link(sender.name(), receiver.name());
          sender.agentLinks().add(link);
          if (!receiver.agent().equals(sender.agent())) {
            receiver.agentLinks().add(link);
          }
        }
      }
    }
  }

  /** Equal indexes mean the same target, or two nodes that are both not targets. */
  private static boolean affectsLink(FaultSpecification fault, int senderIndex, int receiverIndex) {
    return senderIndex != receiverIndex
        && fault
            .findShape()
            .map(shape -> shape.cutsLink(senderIndex, receiverIndex, fault.targets().size()))
            .orElse(true);
  }
}

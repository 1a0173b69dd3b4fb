package io.isoproof.coordinator.fault;

import io.isoproof.agent.fault.Fault;
import io.isoproof.core.fault.Link;
import io.isoproof.core.fault.LinkGroup;
import io.isoproof.run.schedule.FaultSpecification;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;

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
          groupLinks(fault), groups -> new Fault.LinkFault(kind, parameters, groups, Map.of()));
    }
    return createParts(
        groupByAgent(fault.targets()),
        names ->
            fault.impairsLinks()
                ? new Fault.RecorderPartition(kind, parameters, names)
                : new Fault.ProcessFault(
                    kind, parameters, names, fault.removesNodes() ? fault.targets() : List.of()));
  }

  private static <T> SortedMap<String, Fault> createParts(
      Map<String, List<T>> itemsByAgent, Function<List<T>, Fault> factory) {
    SortedMap<String, Fault> parts = new TreeMap<>();
    itemsByAgent.forEach((agent, items) -> parts.put(agent, factory.apply(items)));
    return parts;
  }

  /** Gives each affected link to the agents at both of its ends, once. */
  private Map<String, List<LinkGroup>> groupLinks(FaultSpecification fault) {
    Map<String, List<LinkGroup>> groupsByAgent = new HashMap<>();
    BiConsumer<String, LinkGroup> addGroup =
        (agent, group) -> {
          if (hasLinks(group)) {
            groupsByAgent.computeIfAbsent(agent, _ -> new ArrayList<>()).add(group);
          }
        };
    for (LinkGroup group : listLinkGroups(fault)) {
      Map<String, List<String>> sendersByAgent = groupByAgent(group.senders());
      List<String> senders = group.senders().stream().filter(this::isReachable).toList();
      List<String> receivers = group.receivers().stream().filter(this::isReachable).toList();
      sendersByAgent.forEach(
          (agent, ownSenders) -> addGroup.accept(agent, new LinkGroup(ownSenders, receivers)));
      groupByAgent(receivers)
          .forEach(
              (agent, ownReceivers) -> {
                List<String> otherSenders = senders;
                if (sendersByAgent.containsKey(agent)) {
                  otherSenders = new ArrayList<>(senders);
                  otherSenders.removeAll(Set.copyOf(sendersByAgent.get(agent)));
                }
                addGroup.accept(agent, new LinkGroup(otherSenders, ownReceivers));
              });
    }
    return groupsByAgent;
  }

  private static boolean hasLinks(LinkGroup group) {
    return !group.senders().isEmpty()
        && !group.receivers().isEmpty()
        && !(group.senders().size() == 1 && group.senders().equals(group.receivers()));
  }

  private List<LinkGroup> listLinkGroups(FaultSpecification fault) {
    List<String> targets = fault.targets();
    List<String> others = new ArrayList<>(nodeNames);
    others.removeAll(Set.copyOf(targets));
    return fault
        .findShape()
        .map(shape -> shape.listLinkGroups(targets, others))
        .orElseGet(
            () -> List.of(new LinkGroup(targets, nodeNames), new LinkGroup(others, targets)));
  }

  private boolean isReachable(String name) {
    return name.equals(Link.CLIENTS) || agentByProcess.containsKey(name);
  }

  /** Omits the processes without a reachable agent. */
  private Map<String, List<String>> groupByAgent(List<String> names) {
    if (names.equals(List.of(Link.CLIENTS))) {
      return clientAgents.stream().collect(Collectors.toMap(agent -> agent, _ -> names));
    }
    return names.stream()
        .filter(agentByProcess::containsKey)
        .collect(Collectors.groupingBy(agentByProcess::get));
  }
}

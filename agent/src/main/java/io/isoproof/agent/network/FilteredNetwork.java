package io.isoproof.agent.network;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.Fault.NetworkFault;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.api.LinkFaultType.LinkControl;
import io.isoproof.api.Node;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.fault.Link;
import io.isoproof.core.fault.LinkGroup;
import io.isoproof.recorder.protocol.RecorderPlacement;
import io.isoproof.transport.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Applies network faults through a packet filter, and confirms them with TCP probes. A cluster's
 * faults are applied and undone one at a time, so that one does not disturb the probes of another.
 */
final class FilteredNetwork implements Network {
  /** A connection from a local sender. */
  private record Route(String sender, String targetName, InetSocketAddress target) {}

  /** A fault's rules on this machine, and one route that they affect. */
  private record Plan(
      List<DropRule> rules,
      Route route,
      List<LinkGroup> groups,
      Map<String, SortedSet<Integer>> undeclaredPorts) {
    List<String> listEndpointNames() {
      return groups.stream()
          .flatMap(group -> Stream.concat(group.senders().stream(), group.receivers().stream()))
          .distinct()
          .toList();
    }
  }

  private record ProbeResult(boolean reachable, long clockNanos) {
    boolean isRecent() {
      return System.nanoTime() - clockNanos < MAX_PROBE_AGE.toNanos();
    }
  }

  private static final Duration MAX_PROBE_AGE = Duration.ofSeconds(4);
  private static final Duration EARLY_PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(250);
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(3);

  private final RunAssignment run;
  private final NodeAddresses addresses;
  private final Supplier<RecorderPlacement> recorderPlacement;
  private final Topology topology;
  private final PacketFilter filter;
  private final Map<Long, Plan> activePlans = new ConcurrentHashMap<>();
  private final Map<Long, PacketQueue> queuesByFaultId = new ConcurrentHashMap<>();
  private final Map<Integer, Object> locksByClusterIndex = new ConcurrentHashMap<>();
  private final Map<String, NodeProcess> processesByNode = new ConcurrentHashMap<>();
  private final Map<Route, ProbeResult> earlyProbes = new ConcurrentHashMap<>();
  private volatile Map<String, SortedSet<Integer>> undeclaredPorts = Map.of();

  FilteredNetwork(Supplier<RunAssignment> currentRun, Topology topology, PacketFilter filter) {
    run = currentRun.get();
    addresses = new NodeAddresses(run);
    recorderPlacement =
        () -> RecorderPlacement.parseAddresses(currentRun.get().recorderAddresses());
    this.topology = topology;
    this.filter = filter;
  }

  @Override
  public List<String> prepareNode(Node node) throws IOException {
    return topology.prepareNode(node);
  }

  @Override
  public List<String> prepareWorker(String name, int index) throws IOException {
    return topology.prepareWorker(name, index);
  }

  @Override
  public void registerNode(Node node, NodeProcess process) {
    processesByNode.put(node.name(), process);
  }

  @Override
  public void refreshSenders() throws IOException {
    topology.refreshSenders(processesByNode);
  }

  @Override
  public boolean updateUndeclaredPorts() {
    Map<String, SortedSet<Integer>> previous = undeclaredPorts;
    undeclaredPorts = topology.findUndeclaredPorts(processesByNode);
    return !undeclaredPorts.equals(previous);
  }

  @Override
  public Map<String, SortedSet<Integer>> getUndeclaredPorts() {
    return undeclaredPorts;
  }

  @Override
  public void prepareFault(NetworkFault fault) throws IOException {
    Optional<Route> uncutRoute = findUncutRoute(planFault(fault));
    if (uncutRoute.isPresent()) {
      earlyProbes.put(
          uncutRoute.get(),
          new ProbeResult(canReach(uncutRoute.get(), EARLY_PROBE_TIMEOUT), System.nanoTime()));
    }
  }

  @Override
  public LinkControl selectLinks(
      long faultId, NetworkFault fault, long leaseMillis, Runnable onInjected) throws IOException {
    Plan plan = planFault(fault);
    return new LinkControl() {
      @Override
      public String cutLinks() throws IOException {
        synchronized (getClusterLock(plan)) {
          Optional<Route> uncutRoute = findWorkingUncutRoute(plan);
          installRules(1);
          return confirmPartition(plan, uncutRoute);
        }
      }

      @Override
      public String dropPackets(double probability) throws IOException {
        if (!(probability > 0 && probability <= 1)) {
          throw new IllegalArgumentException(
              "probability must be in (0, 1], but is " + probability);
        }
        synchronized (getClusterLock(plan)) {
          installRules(probability);
          awaitPacket(plan, "dropped", () -> countDroppedPackets(faultId) > 0);
          return "the rules' counters show dropped packets";
        }
      }

      @Override
      public String delayPackets(Duration latency, Duration jitter) throws IOException {
        return queuePackets(() -> new LinkModel.Delay(latency, jitter, new SplittableRandom()));
      }

      @Override
      public String limitBandwidth(long bitsPerSecond) throws IOException {
        return queuePackets(() -> new LinkModel.BandwidthLimit(bitsPerSecond));
      }

      private String queuePackets(Supplier<LinkModel> modelFactory) throws IOException {
        synchronized (getClusterLock(plan)) {
          activePlans.put(faultId, plan);
          PacketQueue queue = PacketQueue.open(modelFactory);
          queuesByFaultId.put(faultId, queue);
          synchronized (filter) {
            filter.installQueueRules(faultId, plan.rules(), queue.getNumber(), leaseMillis);
          }
          finishInjection();
          awaitPacket(plan, "queued", queue::hasHeldPacket);
          return "queue %d holds the links' packets".formatted(queue.getNumber());
        }
      }

      private void installRules(double dropProbability) throws IOException {
        activePlans.put(faultId, plan);
        synchronized (filter) {
          filter.installRules(faultId, plan.rules(), dropProbability, leaseMillis);
        }
        finishInjection();
      }

      private void finishInjection() throws IOException {
        onInjected.run();
        confirmServers(plan);
      }
    };
  }

  private Object getClusterLock(Plan plan) {
    return locksByClusterIndex.computeIfAbsent(computeClusterIndex(plan), _ -> new Object());
  }

  private int computeClusterIndex(Plan plan) {
    return run.findNode(plan.route().targetName()).map(run::computeClusterIndex).orElse(0);
  }

  /** Fails unless the rules select the real packets of each local node on the plan's links. */
  private void confirmServers(Plan plan) throws IOException {
    List<ProcessEntry> table = ProcessEntry.readAll();
    // Each node's namespace has a socket table of its own, which takes milliseconds to read.
    Optional<String> uncoveredServer =
        plan.listEndpointNames().stream()
            .gather(
                Gatherers.mapConcurrent(
                    Runtime.getRuntime().availableProcessors(),
                    name -> findUncoveredServer(name, table)))
            .toList()
            .stream()
            .flatMap(Optional::stream)
            .findFirst();

    Optional<String> problem = uncoveredServer.or(() -> findUnselectedPort(plan));
    if (problem.isPresent()) {
      throw new IOException(problem.get());
    }
  }

  private Optional<String> findUncoveredServer(String name, List<ProcessEntry> table) {
    NodeProcess process = processesByNode.get(name);
    try {
      if (process != null) {
        new RuleCoverage(topology, addresses.getNode(name))
            .confirmProcesses(process.listProcesses(table));
      }
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** Describes a port that a local node has opened since the coordinator sent the fault. */
  private Optional<String> findUnselectedPort(Plan plan) {
    Map<String, SortedSet<Integer>> portsByNode = topology.findUndeclaredPorts(processesByNode);
    for (String name : plan.listEndpointNames()) {
      for (int port : portsByNode.getOrDefault(name, Collections.emptySortedSet())) {
        if (!plan.undeclaredPorts()
            .getOrDefault(name, Collections.emptySortedSet())
            .contains(port)) {
          return Optional.of(
              "%s began to listen on port %d, which the rules do not select".formatted(name, port));
        }
      }
    }
    return Optional.empty();
  }

  private Plan planFault(NetworkFault fault) throws IOException {
    return switch (fault) {
      case Fault.LinkFault linkFault -> planLinks(linkFault);
      case Fault.RecorderPartition partition -> planRecorderPartition(partition.workerNames());
    };
  }

  private Plan planLinks(Fault.LinkFault fault) throws IOException {
    topology.refreshSenders(processesByNode);
    topology.addUndeclaredPorts(
        fault.undeclaredPorts().values().stream().flatMap(Set::stream).toList());
    Set<DropRule> rules = new LinkedHashSet<>();
    Link localLink = null;
    for (LinkGroup group : fault.groups()) {
      rules.addAll(topology.createGroupRules(group, fault.undeclaredPorts()));
      Iterator<Link> links = group.streamLinks().iterator();
      while (localLink == null && links.hasNext()) {
        Link link = links.next();
        if (!topology.createLinkRules(link, fault.undeclaredPorts()).isEmpty()) {
          localLink = link;
        }
      }
    }
    if (localLink == null) {
      throw new IOException("none of the links has an end on this machine");
    }
    Route route = createRoute(topology.canInitiate(localLink) ? localLink : localLink.reverse());
    return new Plan(List.copyOf(rules), route, fault.groups(), fault.undeclaredPorts());
  }

  private Route createRoute(Link link) throws IOException {
    return new Route(
        link.from(),
        link.to(),
        new InetSocketAddress(
            addresses.resolveHost(link.to()), addresses.getNode(link.to()).port()));
  }

  private Plan planRecorderPartition(List<String> workerNames) throws IOException {
    List<String> localWorkers = new ArrayList<>(workerNames);
    localWorkers.removeIf(name -> !topology.hasSender(name) || listNodeNames().contains(name));
    if (localWorkers.isEmpty()) {
      throw new IOException("this agent supervises none of the worker processes " + workerNames);
    }
    List<InetSocketAddress> recorders =
        recorderPlacement.get().locations().stream()
            .map(location -> Addresses.parse(location.address()))
            .toList();
    Set<DropRule> rules = new LinkedHashSet<>();
    for (String worker : localWorkers) {
      recorders.forEach(recorder -> rules.addAll(topology.createRecorderRules(worker, recorder)));
    }
    Route route = new Route(localWorkers.getFirst(), "the first recorder", recorders.getFirst());
    return new Plan(List.copyOf(rules), route, List.of(), Map.of());
  }

  private String confirmPartition(Plan plan, Optional<Route> uncutRoute) throws IOException {
    if (canReach(plan.route(), PROBE_TIMEOUT)) {
      throw new IOException("despite the rules, " + describeRoute(plan.route(), true));
    }
    String evidence = describeRoute(plan.route(), false);
    if (uncutRoute.isEmpty()) {
      return evidence;
    }
    if (!canReach(uncutRoute.get(), CONFIRMATION_TIMEOUT)) {
      throw new IOException("outside the partition, " + describeRoute(uncutRoute.get(), false));
    }
    return evidence + "; " + describeRoute(uncutRoute.get(), true);
  }

  /** Returns the uncut route if it answers a probe, or has just answered one. */
  private Optional<Route> findWorkingUncutRoute(Plan plan) throws IOException {
    Optional<Route> route = findUncutRoute(plan);
    if (route.isEmpty()) {
      return route;
    }
    ProbeResult earlyProbe = earlyProbes.remove(route.get());
    boolean reachable =
        (earlyProbe != null && earlyProbe.isRecent())
            ? earlyProbe.reachable()
            : canReach(route.get(), PROBE_TIMEOUT);
    return route.filter(_ -> reachable);
  }

  /** Returns the first route that neither {@code newPlan} nor an active fault names. */
  private Optional<Route> findUncutRoute(Plan newPlan) throws IOException {
    List<LinkGroup> groups = new ArrayList<>(newPlan.groups());
    activePlans.values().forEach(plan -> groups.addAll(plan.groups()));
    // Another cluster's faults could interrupt a route to its nodes between two probes.
    List<String> nodeNames =
        run.listNodes(computeClusterIndex(newPlan)).stream().map(Node::name).toList();
    Optional<Link> uncutLink =
        Stream.concat(nodeNames.stream().filter(topology::hasSender), Stream.of(Link.CLIENTS))
            .flatMap(from -> streamUncutLinks(from, nodeNames, groups))
            .findFirst();
    return uncutLink.isEmpty() ? Optional.empty() : Optional.of(createRoute(uncutLink.get()));
  }

  /** Returns the links from {@code from} that {@code groups} have in neither direction. */
  private static Stream<Link> streamUncutLinks(
      String from, List<String> nodeNames, List<LinkGroup> groups) {
    Set<String> excludedNames = new HashSet<>(Set.of(from));
    for (LinkGroup group : groups) {
      if (group.senders().contains(from)) {
        excludedNames.addAll(group.receivers());
      }
      if (group.receivers().contains(from)) {
        excludedNames.addAll(group.senders());
      }
    }
    return nodeNames.stream()
        .filter(to -> !excludedNames.contains(to))
        .map(to -> new Link(from, to));
  }

  private List<String> listNodeNames() {
    return run.cluster().nodes().stream().map(Node::name).toList();
  }

  private long countDroppedPackets(long faultId) throws IOException {
    synchronized (filter) {
      return filter.countDroppedPackets(faultId);
    }
  }

  /** Fails unless a packet is affected in time. In the message, {@code effect} follows "was". */
  private void awaitPacket(Plan plan, String effect, Polling.Condition isAffected)
      throws IOException {
    Polling.Condition isAffectedAfterProbe =
        () -> {
          canReach(plan.route(), PROBE_TIMEOUT); // Generates traffic on an idle link.
          return isAffected.isSatisfied();
        };
    if (!Polling.waitUntil(CONFIRMATION_TIMEOUT, isAffectedAfterProbe)) {
      throw new IOException(
          "no packet was %s within %d s".formatted(effect, CONFIRMATION_TIMEOUT.toSeconds()));
    }
  }

  @Override
  public Optional<String> findLostEffect(long faultId) {
    if (filter.hasLostRules(faultId)) {
      return Optional.of("another program removed its rules");
    }
    return Optional.ofNullable(queuesByFaultId.get(faultId))
        .flatMap(PacketQueue::findFailure)
        .or(() -> Optional.ofNullable(activePlans.get(faultId)).flatMap(this::findUnselectedPort));
  }

  @Override
  public String undoFault(long faultId) throws IOException {
    Plan plan = activePlans.get(faultId);
    if (plan == null) {
      removeRules(faultId);
      return "no rule remains";
    }
    synchronized (getClusterLock(plan)) {
      String queueEvidence = "";
      try (PacketQueue queue = queuesByFaultId.remove(faultId)) {
        if (queue != null) {
          // The removal would drop the held packets, or let later ones overtake them.
          queue.releasePackets();
          queueEvidence = queue.describeCounts() + "; ";
        }
        removeRules(faultId);
      }
      activePlans.remove(faultId);
      // The probe is only evidence: another fault or a dead machine may still block the route.
      return queueEvidence
          + "no rule remains; "
          + describeRoute(plan.route(), canReach(plan.route(), PROBE_TIMEOUT));
    }
  }

  private void removeRules(long faultId) throws IOException {
    synchronized (filter) {
      filter.removeRules(faultId);
    }
  }

  private boolean canReach(Route route, Duration timeout) throws IOException {
    return topology.canReach(route.sender(), route.target(), timeout);
  }

  private static String describeRoute(Route route, boolean reachable) {
    return route.sender() + (reachable ? " can reach " : " cannot reach ") + route.targetName();
  }

  @Override
  public String formatUndoCommand(long faultId) {
    return topology.formatShellPrefix() + filter.formatUndoCommand(faultId);
  }

  @Override
  public void removeAllRules() throws IOException {
    queuesByFaultId.values().forEach(PacketQueue::close);
    queuesByFaultId.clear();
    topology.releaseSenders();
    filter.removeAllRules();
  }
}

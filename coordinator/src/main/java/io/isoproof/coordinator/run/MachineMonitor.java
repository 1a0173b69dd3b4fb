package io.isoproof.coordinator.run;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.run.log.MachineLog;
import io.isoproof.run.log.MachineRecord;
import io.isoproof.run.log.MachineRecord.LostMachine;
import io.isoproof.run.log.MachineRecord.MachineAddress;
import io.isoproof.run.placement.Placement.Location;
import io.isoproof.run.schedule.TargetRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides which machines are lost, and logs them. A machine is lost while its agent has not
 * reported for {@code timeouts.agent}, and two other machines get no answer from it. If only one
 * other machine answers, that one decides while the recorders are reachable. If none does, as in a
 * local run, nothing is lost. Owned by the event loop.
 */
public final class MachineMonitor {
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);
  private static final int PROBER_COUNT = 2;

  /** The time for a probe, and for its result to reach the coordinator. */
  private static final long ROUND_MILLIS =
      2 * AgentRequest.ProbeMachine.PORT_TIMEOUT.toMillis() + 1_000;

  /** The probes of one machine that were sent together. */
  private record ProbeRound(long startMillis, List<CompletableFuture<Boolean>> replies) {
    long countReplies(boolean answered) {
      return replies.stream()
          .filter(reply -> reply.state() == Future.State.SUCCESS && reply.resultNow() == answered)
          .count();
    }

    boolean isUnanswered() {
      return !replies.isEmpty() && countReplies(false) == replies.size();
    }
  }

  private record Loss(LostMachine machine, long clockMillis) {}

  private final RunContext context;
  private final Map<String, MachineAddress> addressesByAgent = new TreeMap<>();
  private final Map<String, MachineAddress> unloggedAddresses = new TreeMap<>();
  private final Map<String, ProbeRound> roundsByAgent = new HashMap<>();

  /** The agents whose machines did not answer their last completed round. */
  private final Set<String> silentAgents = new HashSet<>();

  private final Map<String, Loss> lossesByAgent = new TreeMap<>();
  private final Map<String, String> agentsByNode = new HashMap<>();
  private final List<MachineRecord> recordsAfterSeal = new ArrayList<>();
  private BooleanSupplier hasRecorderMajority = () -> true;
  private boolean logging;
  private boolean lossesChanged;

  MachineMonitor(RunContext context) {
    this.context = context;
    context.getPlacement().nodes().forEach(node -> agentsByNode.put(node.name(), node.agent()));
    Stream.concat(
            context.getPlacement().nodes().stream(), context.getPlacement().recorders().stream())
        .forEach(
            location ->
                addressesByAgent.put(
                    location.agent(), new MachineAddress(location.host(), location.port())));
    if (context.host().getManifest().usesFleet()) {
      context.loop().addPeriodicTask(CHECK_PERIOD, this::checkMachines);
    }
  }

  /**
   * Adopts the predecessors' machines, and logs from now on until any coordinator begins the seal:
   * it may publish an outcome that depends on its losses. A loss lasts until it is refuted.
   *
   * @param hasRecorderMajority whether this coordinator reaches an active majority of the recorders
   */
  public void startLogging(MachineLog predecessorLog, BooleanSupplier hasRecorderMajority) {
    this.hasRecorderMajority = hasRecorderMajority;
    logging = true;
    addressesByAgent.putAll(predecessorLog.getAddressesByAgent());
    predecessorLog.getLostMachines().stream()
        .filter(machine -> !context.fleet().hasContactSince(machine.agent(), Long.MIN_VALUE))
        .forEach(
            machine ->
                lossesByAgent.put(machine.agent(), new Loss(machine, context.getClockMillis())));
    // The history may have a last record of the predecessor that this coordinator did not read.
    lossesChanged |= context.log().getEpoch() > 1;
  }

  /** Returns the changes that came too late for the history, and that only the results can have. */
  public List<MachineRecord> listRecordsAfterSeal() {
    return List.copyOf(recordsAfterSeal);
  }

  public boolean isLost(String agentName) {
    return lossesByAgent.containsKey(agentName);
  }

  /** Returns whether the machine is lost, or did not answer its last probes and soon may be. */
  public boolean isSilent(String agentName) {
    return isLost(agentName) || silentAgents.contains(agentName);
  }

  /** Returns false for an attached node. */
  public boolean isNodeLost(String nodeName) {
    String agentName = agentsByNode.get(nodeName);
    return agentName != null && isLost(agentName);
  }

  /** Returns whether most of the cluster's nodes are on lost machines. No phase waits for it. */
  public boolean hasLostMajority(int clusterIndex) {
    return hasLostMajority(clusterIndex, this::isNodeLost);
  }

  /** As {@link #hasLostMajority(int)}, for a caller that also knows of lost directories. */
  public boolean hasLostMajority(int clusterIndex, Predicate<String> isNodeLost) {
    List<Location> nodes = context.listNodeLocations(clusterIndex);
    return 2 * nodes.stream().filter(node -> isNodeLost.test(node.name())).count() > nodes.size();
  }

  private void checkMachines() {
    context.fleet().listConnectedAgents().forEach(agent -> addAddress(agent.getDescription()));
    addressesByAgent.forEach(this::checkMachine);
    if (logging && context.log().isBeforeSeal() && !unloggedAddresses.isEmpty()) {
      context
          .log()
          .appendRecord(
              new MachineRecord.MachinesJoined(
                  context.getWallTimeMillis(), new TreeMap<>(unloggedAddresses)));
      unloggedAddresses.clear();
    }
    if (logging && lossesChanged) {
      lossesChanged = false;
      long timeMillis = context.getWallTimeMillis();
      List<LostMachine> machines = lossesByAgent.values().stream().map(Loss::machine).toList();
      if (context.log().isBeforeSeal()) {
        context.log().appendRecord(new MachineRecord.MachinesLost(timeMillis, machines));
      } else {
        recordsAfterSeal.add(new MachineRecord.MachinesLostAfterSeal(timeMillis, machines));
      }
    }
  }

  private void addAddress(AgentDescription agent) {
    MachineAddress address = new MachineAddress(agent.host(), agent.firstPort());
    if (!address.equals(addressesByAgent.put(agent.name(), address))) {
      unloggedAddresses.put(agent.name(), address);
    }
  }

  private void checkMachine(String agentName, MachineAddress address) {
    Loss loss = lossesByAgent.get(agentName);
    ProbeRound round = roundsByAgent.get(agentName);
    long remainingMillis =
        context.getTimeouts().agent().toMillis() - context.fleet().measureAbsenceMillis(agentName);
    boolean hasAnswered = round != null && round.countReplies(true) > 0;
    if (round == null || hasAnswered) {
      silentAgents.remove(agentName);
    } else if (round.isUnanswered()) {
      silentAgents.add(agentName);
    }
    if (loss != null
        && (context.fleet().hasContactSince(agentName, loss.clockMillis()) || hasAnswered)) {
      lossesByAgent.remove(agentName);
      roundsByAgent.remove(agentName);
      lossesChanged = true;
      context.printMessage("the machine of agent " + agentName + " answers again");
    } else if (loss == null && remainingMillis < 0 && round != null && provesLoss(round, address)) {
      addLoss(agentName, address);
    } else if (loss == null
        && remainingMillis >= 0
        && context.fleet().isAgentResponsive(agentName)) {
      roundsByAgent.remove(agentName);
    } else if (round == null || context.getClockMillis() - round.startMillis() > ROUND_MILLIS) {
      roundsByAgent.put(agentName, startRound(agentName, address));
    }
  }

  /**
   * A machine that answers counts as a prober even if its agent sends no reports, as when it serves
   * a successor. One prober's broken route then proves no loss.
   */
  private boolean provesLoss(ProbeRound round, MachineAddress address) {
    return round.isUnanswered()
        && round.replies().size()
            >= addressesByAgent.entrySet().stream()
                .filter(entry -> !silentAgents.contains(entry.getKey()) && !isLost(entry.getKey()))
                .map(entry -> entry.getValue().host())
                .filter(host -> !host.equals(address.host()))
                .distinct()
                .limit(PROBER_COUNT)
                .count();
  }

  /** An agent on the same host that still responds is an answer too. */
  private ProbeRound startRound(String agentName, MachineAddress address) {
    Predicate<AgentDescription> sharesHost = agent -> agent.host().equals(address.host());
    AgentRequest<Boolean> probe = new AgentRequest.ProbeMachine(address.host(), address.port());
    if (!context
        .fleet()
        .selectAgents(1, sharesHost.and(agent -> !agent.name().equals(agentName)))
        .isEmpty()) {
      return new ProbeRound(
          context.getClockMillis(), List.of(CompletableFuture.completedFuture(true)));
    }
    List<AgentSession> probers = context.fleet().selectAgents(PROBER_COUNT, sharesHost.negate());
    // A coordinator that reaches one machine and no recorder majority may itself be cut off.
    boolean mayBeCutOff =
        probers.size() < PROBER_COUNT
            && (context.log().isStalled() || !hasRecorderMajority.getAsBoolean());
    return new ProbeRound(
        context.getClockMillis(),
        mayBeCutOff ? List.of() : probers.stream().map(agent -> agent.sendRequest(probe)).toList());
  }

  private void addLoss(String agentName, MachineAddress address) {
    List<String> nodes = listNames(context.getPlacement().nodes(), agentName);
    Set<TargetRole> roles = EnumSet.noneOf(TargetRole.class);
    if (!nodes.isEmpty()) {
      roles.add(TargetRole.DATABASE);
    }
    if (!listNames(context.getPlacement().recorders(), agentName).isEmpty()) {
      roles.add(TargetRole.RECORDER);
    }
    context.fleet().findAgent(agentName).stream()
        .flatMap(agent -> agent.getProcesses().stream())
        .filter(process -> process.state() != ProcessStatus.State.STOPPED)
        .map(ProcessStatus::role)
        .filter(role -> role != Role.AGENT && role != Role.NODE)
        .forEach(role -> roles.add(TargetRole.valueOf(role.name())));
    lossesByAgent.put(
        agentName,
        new Loss(
            new LostMachine(agentName, address.host(), nodes, List.copyOf(roles)),
            context.getClockMillis()));
    lossesChanged = true;
    // This fails the pending requests, which would otherwise wait for the connection's timeout.
    context.fleet().findConnectedAgent(agentName).ifPresent(AgentSession::closeConnection);
    context.printMessage(
        "the machine of agent %s is lost%s"
            .formatted(agentName, nodes.isEmpty() ? "" : ", with " + String.join(", ", nodes)));
  }

  private static List<String> listNames(List<Location> locations, String agentName) {
    return locations.stream()
        .filter(location -> location.agent().equals(agentName))
        .map(Location::name)
        .toList();
  }
}

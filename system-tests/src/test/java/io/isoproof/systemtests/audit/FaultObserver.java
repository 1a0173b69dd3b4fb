package io.isoproof.systemtests.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.isoproof.systemtests.TestRun;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Polls the kernel for the states of a run's nodes and volumes, and for its packet filters. When an
 * effect appears, it reads the recorders' disks for the intent. Its own thread owns the state until
 * {@link #stopObserving} returns.
 */
final class FaultObserver {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final String LIST_RULES =
      "PATH=$PATH:/usr/sbin:/sbin; ip rule; if command -v nft; then nft list ruleset; fi";
  private static final Pattern NFTABLES_RULE = Pattern.compile("@fault_(\\d+)_lease.* (drop|goto)");
  private static final Pattern ROUTING_RULE = Pattern.compile("(?m)^(\\d+):.* lookup 100");

  private final RunProcesses processes;
  private final RecorderDisks disks;
  private final SharedFiles sharedFiles;
  private final List<ProcessHandle> namespaceOwners;
  private final List<List<String>> listRulesCommands = new ArrayList<>();
  private final Map<String, ProcessHandle> killedNodes = new ConcurrentHashMap<>();
  private final Map<String, ProcessHandle> nodes;
  private final VolumeObserver volumes;
  private final Set<FaultEffect.Kind> seenKinds = ConcurrentHashMap.newKeySet();
  private final Map<FaultEffect, Integer> activeIndexes = new HashMap<>();
  private final List<FaultObservation> observations = new ArrayList<>();
  private final FutureTask<List<FaultObservation>> task = new FutureTask<>(this::pollEffects);
  private volatile boolean stopRequested;

  /**
   * Starts to observe. All nodes must be running.
   *
   * @param namespaceOwners one process in each network namespace that can get rules
   */
  FaultObserver(
      RunProcesses processes,
      RecorderDisks disks,
      SharedFiles sharedFiles,
      List<ProcessHandle> namespaceOwners)
      throws IOException, InterruptedException {
    this.processes = processes;
    this.disks = disks;
    this.sharedFiles = sharedFiles;
    this.namespaceOwners = namespaceOwners;
    nodes = new ConcurrentHashMap<>(processes.findNodes());
    assumeTrue(!namespaceOwners.isEmpty(), "the audit needs a private network namespace");
    volumes = new VolumeObserver(nodes, namespaceOwners);
    for (ProcessHandle owner : namespaceOwners) {
      List<String> command = TestRun.createEnterCommand(owner.pid(), "sh", "-c", LIST_RULES);
      assumeTrue(
          new ProcessBuilder(command).start().waitFor() == 0 || !command.contains("--user"),
          "listing nftables rules needs root, or unshare --map-root-user");
      listRulesCommands.add(command);
    }
    Thread.ofPlatform().daemon().name("fault-observer").start(task);
  }

  /** Any thread may call this. */
  boolean hasSeenEachKind() {
    return seenKinds.containsAll(
        Set.of(FaultEffect.Kind.DOWN, FaultEffect.Kind.STOPPED, FaultEffect.Kind.FILTERED));
  }

  /** Ignores the states of the nodes {@code names} until they have new processes. Thread-safe. */
  void ignoreNodes(List<String> names) {
    names.stream()
        .filter(nodes::containsKey)
        .forEach(name -> killedNodes.put(name, nodes.get(name)));
  }

  List<FaultObservation> stopObserving() throws InterruptedException, ExecutionException {
    stopRequested = true;
    return task.get();
  }

  private List<FaultObservation> pollEffects() throws IOException, InterruptedException {
    while (!stopRequested && namespaceOwners.getFirst().isAlive()) {
      long startMillis = System.currentTimeMillis();
      long startNanos = System.nanoTime();
      Set<FaultEffect> effects = new HashSet<>();
      for (List<String> command : listRulesCommands) {
        effects.addAll(readFilterEffects(command));
      }
      effects.addAll(readProcessEffects());
      effects.addAll(volumes.readEffects(nodes));
      effects.addAll(MarkingFault.readEffects(sharedFiles.listFiles()));
      long endNanos = System.nanoTime();
      activeIndexes.keySet().retainAll(effects);
      for (FaultEffect effect : effects) {
        Integer index = activeIndexes.putIfAbsent(effect, observations.size());
        if (index == null) {
          seenKinds.add(effect.kind());
          int copyCount = disks.countCopies(effect, startMillis);
          observations.add(new FaultObservation(effect, endNanos, startNanos, copyCount));
        } else {
          observations.set(index, observations.get(index).extendTo(startNanos));
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return observations;
  }

  private List<FaultEffect> readProcessEffects() {
    if (nodes.values().stream().anyMatch(node -> RunProcesses.readState(node) == 'Z')) {
      nodes.putAll(processes.findNodes());
    }
    List<FaultEffect> effects = new ArrayList<>();
    nodes.forEach(
        (name, node) -> {
          if (node.equals(killedNodes.get(name))) {
            return;
          }
          switch (RunProcesses.readState(node)) {
            case 'T' -> effects.add(new FaultEffect(FaultEffect.Kind.STOPPED, name));
            case 'Z', 'X' -> effects.add(new FaultEffect(FaultEffect.Kind.DOWN, name));
            default -> {}
          }
        });
    return effects;
  }

  private List<FaultEffect> readFilterEffects(List<String> command)
      throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String rules = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.waitFor();
    return Stream.concat(
            NFTABLES_RULE.matcher(rules).results().map(match -> match.group(1)),
            ROUTING_RULE
                .matcher(rules)
                .results()
                .map(match -> String.valueOf(Integer.parseInt(match.group(1)) - 1)))
        .map(faultId -> new FaultEffect(FaultEffect.Kind.FILTERED, faultId))
        .toList();
  }
}

package io.isoproof.systemtests.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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
 * Polls the kernel for the states of a run's nodes and for the packet filter in its namespace. When
 * an effect appears, it reads the recorders' disks for the intent. Its own thread owns the state
 * until {@link #stopObserving} returns.
 */
final class FaultObserver {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final String LIST_RULES =
      "PATH=$PATH:/usr/sbin:/sbin; ip rule; if command -v nft; then nft list ruleset; fi";
  private static final Pattern NFTABLES_RULE = Pattern.compile("@fault_(\\d+)_lease.* drop");
  private static final Pattern ROUTING_RULE = Pattern.compile("(?m)^(\\d+):.* lookup 100");

  private final RunProcesses processes;
  private final RecorderDisks disks;
  private final ProcessHandle supervisor;
  private final List<String> listRulesCommand = new ArrayList<>();
  private final Map<String, ProcessHandle> nodes;
  private final Set<FaultEffect.Kind> seenKinds = ConcurrentHashMap.newKeySet();
  private final Map<FaultEffect, Integer> activeIndexes = new HashMap<>();
  private final List<FaultObservation> observations = new ArrayList<>();
  private final FutureTask<List<FaultObservation>> task = new FutureTask<>(this::pollEffects);
  private volatile boolean stopRequested;

  /** Starts to observe. All nodes must be running. */
  FaultObserver(RunProcesses processes, RecorderDisks disks)
      throws IOException, InterruptedException {
    this.processes = processes;
    this.disks = disks;
    nodes = processes.findNodes();
    assumeTrue(
        !processes.findSupervisor().isEmpty(), "the audit needs a private network namespace");
    supervisor = processes.findSupervisor().getFirst();
    Collections.addAll(listRulesCommand, "nsenter", "--target=" + supervisor.pid(), "--net");
    boolean userNamespace =
        !Files.isSameFile(
            Path.of("/proc/self/ns/user"), Path.of("/proc/" + supervisor.pid(), "ns/user"));
    if (userNamespace) {
      Collections.addAll(listRulesCommand, "--user", "--preserve-credentials");
    }
    Collections.addAll(listRulesCommand, "sh", "-c", LIST_RULES);
    assumeTrue(
        new ProcessBuilder(listRulesCommand).start().waitFor() == 0 || !userNamespace,
        "listing nftables rules needs root, or unshare --map-root-user");
    Thread.ofPlatform().daemon().name("fault-observer").start(task);
  }

  /** Any thread may call this. */
  boolean hasSeenEachKind() {
    return seenKinds.size() == FaultEffect.Kind.values().length;
  }

  List<FaultObservation> stopObserving() throws InterruptedException, ExecutionException {
    stopRequested = true;
    return task.get();
  }

  private List<FaultObservation> pollEffects() throws IOException, InterruptedException {
    while (!stopRequested && supervisor.isAlive()) {
      long startMillis = System.currentTimeMillis();
      long startNanos = System.nanoTime();
      Set<FaultEffect> effects = new HashSet<>(readFilterEffects());
      effects.addAll(readProcessEffects());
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
          switch (RunProcesses.readState(node)) {
            case 'T' -> effects.add(new FaultEffect(FaultEffect.Kind.STOPPED, name));
            case 'Z', 'X' -> effects.add(new FaultEffect(FaultEffect.Kind.DOWN, name));
            default -> {}
          }
        });
    return effects;
  }

  private List<FaultEffect> readFilterEffects() throws IOException, InterruptedException {
    Process process = new ProcessBuilder(listRulesCommand).redirectErrorStream(true).start();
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

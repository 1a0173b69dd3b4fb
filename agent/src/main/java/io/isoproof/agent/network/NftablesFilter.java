package io.isoproof.agent.network;

import io.isoproof.agent.network.DropRule.Hook;
import io.isoproof.agent.os.Commands;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a run's rules in an nftables table of its own. Each fault has its own chains, and a set
 * whose only element times out with the lease. The rules match only while that element exists, so
 * the kernel ends the fault even if the agent is dead. Each change is one atomic transaction.
 */
public final class NftablesFilter implements PacketFilter {
  private static final Logger LOGGER = LoggerFactory.getLogger(NftablesFilter.class);
  private static final String TABLE_PREFIX = "inet isoproof_";
  private static final int RANDOM_RANGE = 1_000_000;
  private static final Pattern COUNTER = Pattern.compile("counter packets (\\d+)");
  private static final Pattern EMPTY_CHAIN = Pattern.compile("\\{\\s*}");

  private final String table;
  private final Set<Long> queueingFaultIds = new HashSet<>();

  /** The healed faults whose empty chains still exist. */
  private final Set<Long> flushedFaultIds = new HashSet<>();

  /** False once the kernel has refused to rewrite packets, as it does in a user namespace. */
  private volatile boolean rewritesDatagrams = true;

  /** Each fault installs the marking rules again, because a firewall's reload deletes them. */
  private volatile List<String> markingScript = List.of();

  NftablesFilter(String runId, String agentName) {
    table = formatTableName(runId, agentName);
  }

  public static String formatTableName(String runId, String agentName) {
    return TABLE_PREFIX + runId + "_" + agentName;
  }

  /** Returns why nftables cannot be used, if it cannot. */
  public static Optional<String> findProblem() {
    try {
      listTables();
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the family and name of each table that any run has in this network namespace. */
  public static List<String> listTables() throws IOException {
    return runScript(List.of("list tables"))
        .lines()
        .map(line -> line.replaceFirst("^table ", ""))
        .filter(name -> name.startsWith(TABLE_PREFIX))
        .toList();
  }

  private static String runScript(List<String> lines) throws IOException {
    List<String> command = List.of(Commands.requireProgram("nft", "nftables"), "-f", "-");
    return Commands.runCommand(command, String.join("\n", lines) + "\n");
  }

  /** Replaces the rules that run on each outgoing packet before those of any fault. */
  synchronized void replaceMarkingRules(List<String> rules) throws IOException {
    String chain = table + " senders";
    List<String> script = new ArrayList<>();
    script.add("add table " + table);
    script.add("add chain " + chain + " { type filter hook output priority -10; }");
    script.add("flush chain " + chain);
    rules.forEach(rule -> script.add("add rule " + chain + " " + rule));
    runScript(script);
    markingScript = script;
  }

  @Override
  public void installRules(long faultId, List<DropRule> rules, double probability, long leaseMillis)
      throws IOException {
    if (!rewritesDatagrams || rules.stream().noneMatch(rule -> rule.hook() == Hook.OUTPUT)) {
      runScript(createRuleScript(faultId, rules, probability, leaseMillis, false));
      return;
    }
    try {
      runScript(createRuleScript(faultId, rules, probability, leaseMillis, true));
    } catch (IOException e) {
      runScript(createRuleScript(faultId, rules, probability, leaseMillis, false));
      rewritesDatagrams = false;
      LOGGER.info("Sending a datagram over a cut link fails with EPERM: {}", e.getMessage());
    }
  }

  @Override
  public void installQueueRules(
      long faultId, List<DropRule> rules, int queueNumber, long leaseMillis) throws IOException {
    queueingFaultIds.add(faultId);
    runScript(declareFault(faultId));
    QueueTarget.addRule(
        table.substring(table.indexOf(' ') + 1), formatActionChain(faultId), queueNumber);
    runScript(
        createSelectionScript(
            faultId, rules, "", _ -> "goto " + formatActionChain(faultId), leaseMillis));
  }

  private List<String> createRuleScript(
      long faultId, List<DropRule> rules, double probability, long leaseMillis, boolean rewrite) {
    String sampling =
        probability >= 1
            ? ""
            : "numgen random mod "
                + RANDOM_RANGE
                + " < "
                + Math.max(1, (long) (probability * RANDOM_RANGE));
    String actionChain = formatActionChain(faultId);
    List<String> script =
        createSelectionScript(
            faultId,
            rules,
            sampling,
            hook -> hook == Hook.OUTPUT ? "goto " + actionChain : "drop",
            leaseMillis);
    if (rewrite) {
      // A drop on the sender makes sendto(2) fail. The receiver silently discards a datagram with a
      // wrong length, and the port stops one whose length segmentation offload has rewritten.
      script.add(
          "add rule %s %s udp length set 65535 udp dport set 0 accept"
              .formatted(table, actionChain));
    }
    script.add("add rule %s %s drop".formatted(table, actionChain));
    return script;
  }

  /** Returns statements that give the selected packets the verdict of their hook. */
  private List<String> createSelectionScript(
      long faultId,
      List<DropRule> rules,
      String sampling,
      Function<Hook, String> verdict,
      long leaseMillis) {
    String leaseSet = formatLeaseSet(faultId);
    List<String> script = declareFault(faultId);
    script.addAll(markingScript);
    // nft rejects large millisecond counts, so the timeout is split into units.
    String timeout = " timeout " + leaseMillis / 1000 + "s" + leaseMillis % 1000 + "ms";
    script.add("add element %s %s { ipv4%s, ipv6%s }".formatted(table, leaseSet, timeout, timeout));
    for (DropRule rule : DropRule.mergeAddresses(DropRule.mergePorts(rules))) {
      script.add(
          String.join(
              " ",
              "add rule",
              formatChain(faultId, rule.hook()),
              formatAddressMatch("saddr", rule.source()),
              formatAddressMatch("daddr", rule.destination()),
              rule.condition(),
              "meta nfproto @" + leaseSet,
              sampling,
              "counter",
              verdict.apply(rule.hook())));
    }
    return script;
  }

  /** Returns statements that create a fault's set and chains unless they exist. */
  private List<String> declareFault(long faultId) {
    List<String> script = new ArrayList<>();
    script.add("add table " + table);
    script.add(
        "add set " + table + " " + formatLeaseSet(faultId) + " { type nf_proto; flags timeout; }");
    script.add("add chain " + table + " " + formatActionChain(faultId));
    for (Hook hook : Hook.values()) {
      script.add(declareChain(faultId, hook));
    }
    return script;
  }

  private String declareChain(long faultId, Hook hook) {
    return "add chain %s { type filter hook %s priority 0; }"
        .formatted(formatChain(faultId, hook), formatHook(hook));
  }

  private static String formatAddressMatch(String field, @Nullable String address) {
    return address == null ? "" : (address.contains(":") ? "ip6 " : "ip ") + field + " " + address;
  }

  private String formatChain(long faultId, Hook hook) {
    return table + " fault_" + faultId + "_" + formatHook(hook);
  }

  private static String formatActionChain(long faultId) {
    return "fault_" + faultId + "_action";
  }

  private static String formatLeaseSet(long faultId) {
    return "fault_" + faultId + "_lease";
  }

  private static String formatHook(Hook hook) {
    return hook.name().toLowerCase(Locale.ROOT);
  }

  @Override
  public boolean hasLostRules(long faultId) {
    try {
      // Each version of nft prints the queue's rule differently.
      return EMPTY_CHAIN
          .matcher(runScript(List.of("list chain " + table + " " + formatActionChain(faultId))))
          .find();
    } catch (IOException e) {
      return String.valueOf(e.getMessage()).contains("Error: No such file or directory");
    }
  }

  @Override
  public long countDroppedPackets(long faultId) throws IOException {
    long packetCount = 0;
    for (Hook hook : Hook.values()) {
      String listing = runScript(List.of("list chain " + formatChain(faultId, hook)));
      packetCount +=
          COUNTER
              .matcher(listing)
              .results()
              .mapToLong(match -> Long.parseLong(match.group(1)))
              .sum();
    }
    return packetCount;
  }

  /**
   * Deleting a base chain drops every queued packet of the network namespace, so the empty chains
   * stay until no other fault has a queue.
   */
  @Override
  public void removeRules(long faultId) throws IOException {
    queueingFaultIds.remove(faultId);
    flushedFaultIds.add(faultId);
    List<Long> deletedIds = queueingFaultIds.isEmpty() ? List.copyOf(flushedFaultIds) : List.of();
    List<String> script = declareFault(faultId);
    for (Hook hook : Hook.values()) {
      script.add("flush chain " + formatChain(faultId, hook));
    }
    script.add("flush chain " + table + " " + formatActionChain(faultId));
    script.add("delete chain " + table + " " + formatActionChain(faultId));
    script.add("delete set " + table + " " + formatLeaseSet(faultId));
    for (long deletedId : deletedIds) {
      for (Hook hook : Hook.values()) {
        script.add(declareChain(deletedId, hook));
        script.add("delete chain " + formatChain(deletedId, hook));
      }
    }
    runScript(script);
    deletedIds.forEach(flushedFaultIds::remove);
    if (runScript(List.of("list table " + table)).contains(formatLeaseSet(faultId))) {
      throw new IOException("Table " + table + " still has rules of fault " + faultId);
    }
  }

  @Override
  public void removeAllRules() throws IOException {
    runScript(List.of("add table " + table, "delete table " + table));
  }

  @Override
  public String formatUndoCommand(long faultId) {
    return "nft delete table " + table;
  }
}

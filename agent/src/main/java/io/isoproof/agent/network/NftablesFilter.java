package io.isoproof.agent.network;

import io.isoproof.agent.network.DropRule.Hook;
import io.isoproof.agent.os.Commands;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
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

  private final String table;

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

  private List<String> createRuleScript(
      long faultId, List<DropRule> rules, double probability, long leaseMillis, boolean rewrite) {
    String leaseSet = formatLeaseSet(faultId);
    String sampling =
        probability >= 1
            ? ""
            : "numgen random mod "
                + RANDOM_RANGE
                + " < "
                + Math.max(1, (long) (probability * RANDOM_RANGE));
    List<String> script = declareFault(faultId);
    script.addAll(markingScript);
    // nft rejects large millisecond counts, so the timeout is split into units.
    String timeout = " timeout " + leaseMillis / 1000 + "s" + leaseMillis % 1000 + "ms";
    script.add("add element %s %s { ipv4%s, ipv6%s }".formatted(table, leaseSet, timeout, timeout));
    String discardChain = formatDiscardChain(faultId);
    if (rewrite) {
      // A drop on the sender makes sendto(2) fail. The receiver silently discards a datagram with a
      // wrong length, and the port stops one whose length segmentation offload has rewritten.
      script.add(
          "add rule %s %s udp length set 65535 udp dport set 0 accept"
              .formatted(table, discardChain));
    }
    script.add("add rule %s %s drop".formatted(table, discardChain));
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
              rule.hook() == Hook.OUTPUT ? "counter goto " + discardChain : "counter drop"));
    }
    return script;
  }

  /** Returns statements that create a fault's set and chains unless they exist. */
  private List<String> declareFault(long faultId) {
    List<String> script = new ArrayList<>();
    script.add("add table " + table);
    script.add(
        "add set " + table + " " + formatLeaseSet(faultId) + " { type nf_proto; flags timeout; }");
    script.add("add chain " + table + " " + formatDiscardChain(faultId));
    for (Hook hook : Hook.values()) {
      script.add(
          "add chain %s { type filter hook %s priority 0; }"
              .formatted(formatChain(faultId, hook), formatHook(hook)));
    }
    return script;
  }

  private static String formatAddressMatch(String field, @Nullable String address) {
    return address == null ? "" : (address.contains(":") ? "ip6 " : "ip ") + field + " " + address;
  }

  private String formatChain(long faultId, Hook hook) {
    return table + " fault_" + faultId + "_" + formatHook(hook);
  }

  private static String formatDiscardChain(long faultId) {
    return "fault_" + faultId + "_discard";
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
      return !runScript(List.of("list chain " + table + " " + formatDiscardChain(faultId)))
          .lines()
          .map(String::strip)
          .toList()
          .contains("drop");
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

  @Override
  public void removeRules(long faultId) throws IOException {
    List<String> script = declareFault(faultId);
    for (Hook hook : Hook.values()) {
      script.add("flush chain " + formatChain(faultId, hook));
      script.add("delete chain " + formatChain(faultId, hook));
    }
    script.add("flush chain " + table + " " + formatDiscardChain(faultId));
    script.add("delete chain " + table + " " + formatDiscardChain(faultId));
    script.add("delete set " + table + " " + formatLeaseSet(faultId));
    runScript(script);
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

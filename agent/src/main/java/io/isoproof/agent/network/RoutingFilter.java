package io.isoproof.agent.network;

import java.io.IOException;
import java.util.List;

/**
 * Drops packets with policy routing, for a private namespace on a machine without nftables. The
 * selected packets are routed to an interface that discards them, so senders see a timeout rather
 * than an error. It cannot drop at random, and its rules do not expire.
 */
final class RoutingFilter implements PacketFilter {
  private static final int DISCARD_TABLE = 100;
  private static final int LOCAL_RULE_PRIORITY = 32_000;
  private static final String NEEDS_NFTABLES = "this fault needs nft: install the package nftables";

  @Override
  public void installRules(long faultId, List<DropRule> rules, double probability, long leaseMillis)
      throws IOException {
    if (probability < 1) {
      throw new IOException(NEEDS_NFTABLES);
    }
    createDiscardRoute();
    IpCommand.runBatch(
        rules.stream()
            .flatMap(rule -> rule.splitPairs().stream())
            .map(
                rule ->
                    // A socket that is connecting has no source address yet, so "iif lo" selects
                    // it.
                    "rule add priority %s %s to %s lookup %s"
                        .formatted(
                            computePriority(faultId),
                            rule.source() == null ? "iif lo" : "from " + rule.source(),
                            rule.destination(),
                            DISCARD_TABLE))
            .toList());
  }

  @Override
  public void installQueueRules(
      long faultId, List<DropRule> rules, int queueNumber, long leaseMillis) throws IOException {
    throw new IOException(NEEDS_NFTABLES);
  }

  /** Also moves the rule for local delivery from priority 0 to behind the rules of faults. */
  private static void createDiscardRoute() throws IOException {
    if (hasRules(LOCAL_RULE_PRIORITY)) {
      return;
    }
    IpCommand.deleteLink("discard");
    IpCommand.runBatch(
        List.of(
            "link add discard arp off type veth peer name discard-peer",
            "link set discard up",
            "link set discard-peer up",
            "route replace default dev discard src "
                + NamespaceTopology.CLIENT_ADDRESS
                + " table "
                + DISCARD_TABLE,
            "rule add priority " + LOCAL_RULE_PRIORITY + " lookup local",
            "rule delete priority 0 lookup local"));
  }

  private static boolean hasRules(long priority) throws IOException {
    return !IpCommand.runBatch(List.of("rule list priority " + priority)).isEmpty();
  }

  private static long computePriority(long faultId) {
    return 1 + faultId % (LOCAL_RULE_PRIORITY - 1);
  }

  @Override
  public long countDroppedPackets(long faultId) throws IOException {
    throw new IOException(NEEDS_NFTABLES);
  }

  @Override
  public void removeRules(long faultId) throws IOException {
    long priority = computePriority(faultId);
    IpCommand.runBatch(List.of("rule flush priority " + priority));
    if (hasRules(priority)) {
      throw new IOException("Routing rules with priority " + priority + " remain");
    }
  }

  @Override
  public void removeAllRules() {
    // Only faults have rules, and the discard route ends with the namespace.
  }

  @Override
  public String formatUndoCommand(long faultId) {
    return "ip rule flush priority " + computePriority(faultId);
  }
}

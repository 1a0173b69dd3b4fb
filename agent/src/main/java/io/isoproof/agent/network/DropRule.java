package io.isoproof.agent.network;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Selects packets to drop.
 *
 * @param source a numeric IP address, or null for any
 * @param destination a numeric IP address, or null for any
 * @param condition further nftables matches, or empty
 * @param ports ports and ranges, separated by commas, that complete {@code condition}, or null
 */
record DropRule(
    Hook hook,
    @Nullable String source,
    @Nullable String destination,
    String condition,
    @Nullable String ports) {
  DropRule(Hook hook, @Nullable String source, @Nullable String destination, String condition) {
    this(hook, source, destination, condition, null);
  }

  /**
   * Merges the rules that differ only in their ports. A machine then has a number of rules that is
   * linear in the node count, however many nodes it runs.
   */
  static List<DropRule> mergePorts(Collection<DropRule> rules) {
    Map<DropRule, StringJoiner> portsByRule = new LinkedHashMap<>();
    for (DropRule rule : rules) {
      StringJoiner portSet =
          portsByRule.computeIfAbsent(
              rule.appendCondition(""), _ -> new StringJoiner(", ", " { ", " }").setEmptyValue(""));
      if (rule.ports != null) {
        portSet.add(rule.ports);
      }
    }
    return portsByRule.entrySet().stream()
        .map(entry -> entry.getKey().appendCondition(entry.getValue().toString()))
        .toList();
  }

  private DropRule appendCondition(String suffix) {
    return new DropRule(hook, source, destination, condition + suffix);
  }

  /** The netfilter hook that sees the packets. */
  enum Hook {
    INPUT,
    FORWARD,
    OUTPUT
  }
}

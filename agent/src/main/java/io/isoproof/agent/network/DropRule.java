package io.isoproof.agent.network;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Selects packets to drop or to queue.
 *
 * @param source numeric IP addresses of one family, joined by {@link #SEPARATOR}, or null for any
 * @param destination as {@code source}
 * @param condition further nftables matches, or empty
 * @param ports ports and ranges, separated by commas, that complete {@code condition}, or null
 */
record DropRule(
    Hook hook,
    @Nullable String source,
    @Nullable String destination,
    String condition,
    @Nullable String ports) {
  static final String SEPARATOR = ", ";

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

  /**
   * Merges the rules that differ only in their destinations, and then only in their sources, into
   * rules whose addresses are nftables sets. Two groups of nodes then need one rule a direction.
   */
  static List<DropRule> mergeAddresses(List<DropRule> rules) {
    return mergeField(
        mergeField(
            rules,
            DropRule::destination,
            (rule, value) -> new DropRule(rule.hook, rule.source, value, rule.condition)),
        DropRule::source,
        (rule, value) -> new DropRule(rule.hook, value, rule.destination, rule.condition));
  }

  private static List<DropRule> mergeField(
      List<DropRule> rules,
      Function<DropRule, @Nullable String> getter,
      BiFunction<DropRule, @Nullable String, DropRule> setter) {
    List<DropRule> merged = new ArrayList<>();
    Map<DropRule, Set<String>> addressesByRule = new LinkedHashMap<>();
    for (DropRule rule : rules) {
      String address = getter.apply(rule);
      if (address == null) {
        merged.add(rule);
      } else {
        // A set has addresses of one family.
        addressesByRule
            .computeIfAbsent(
                setter.apply(rule, address.contains(":") ? "ip6" : "ip"), _ -> new TreeSet<>())
            .addAll(List.of(address.split(SEPARATOR, -1)));
      }
    }
    addressesByRule.forEach(
        (rule, addresses) -> {
          String list = String.join(", ", addresses);
          merged.add(setter.apply(rule, addresses.size() == 1 ? list : "{ " + list + " }"));
        });
    return merged;
  }

  /** Returns a rule for each pair of a source and a destination. */
  List<DropRule> splitPairs() {
    if (source == null || destination == null) {
      return List.of(this);
    }
    List<DropRule> rules = new ArrayList<>();
    for (String from : source.split(SEPARATOR, -1)) {
      for (String to : destination.split(SEPARATOR, -1)) {
        rules.add(new DropRule(hook, from, to, condition, ports));
      }
    }
    return rules;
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

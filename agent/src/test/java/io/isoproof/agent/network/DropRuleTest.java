package io.isoproof.agent.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.network.DropRule.Hook;
import java.util.List;
import org.junit.jupiter.api.Test;

class DropRuleTest {
  private static DropRule createRule(String source, String destination) {
    return new DropRule(Hook.FORWARD, source, destination, "");
  }

  @Test
  void mergedAddressesSelectTheSamePairs() {
    List<DropRule> rules =
        List.of(
            createRule("1", "3"),
            createRule("1", "4"),
            createRule("2", "4"),
            createRule("2", "3"),
            createRule("5", "3"),
            createRule(null, "3"),
            createRule(null, "::1"));

    assertThat(DropRule.mergeAddresses(rules))
        .containsExactlyInAnyOrder(
            createRule("{ 1, 2 }", "{ 3, 4 }"),
            createRule("5", "3"),
            createRule(null, "3"),
            createRule(null, "::1"));
  }
}

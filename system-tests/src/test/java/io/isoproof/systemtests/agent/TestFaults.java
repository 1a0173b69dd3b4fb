package io.isoproof.systemtests.agent;

import io.isoproof.agent.fault.Fault;
import io.isoproof.core.fault.Link;
import io.isoproof.core.fault.LinkGroup;
import java.util.List;
import java.util.Map;

/** Creates the parts of faults with parameters, as a coordinator would send them. */
final class TestFaults {
  private TestFaults() {}

  static Fault.LinkFault createPartition(List<Link> links) {
    return new Fault.LinkFault("partition", Map.of(), groupLinks(links), Map.of());
  }

  static Fault createPacketLoss(List<Link> links, int lossPercent) {
    return new Fault.LinkFault(
        "packet-loss",
        Map.of("loss-percent", Integer.toString(lossPercent)),
        groupLinks(links),
        Map.of());
  }

  static Fault createDelay(List<Link> links, long latencyMillis) {
    return new Fault.LinkFault(
        "delay",
        Map.of("latency", latencyMillis / 1000.0 + "s", "jitter", "0s"),
        groupLinks(links),
        Map.of());
  }

  static Fault createBandwidthLimit(List<Link> links, int kbitPerSecond) {
    return new Fault.LinkFault(
        "bandwidth",
        Map.of("kbit-per-second", Integer.toString(kbitPerSecond)),
        groupLinks(links),
        Map.of());
  }

  private static List<LinkGroup> groupLinks(List<Link> links) {
    return links.stream()
        .map(link -> new LinkGroup(List.of(link.from()), List.of(link.to())))
        .toList();
  }

  static Fault createClockOffset(List<String> nodes, long offsetMillis) {
    return new Fault.ProcessFault(
        "clock-offset", Map.of("offset", offsetMillis / 1000.0 + "s"), nodes);
  }
}

package io.isoproof.core.fault;

import java.util.List;
import java.util.stream.Stream;

/** The links from each of {@code senders} to each other one of {@code receivers}. */
public record LinkGroup(List<String> senders, List<String> receivers) {
  public Stream<Link> streamLinks() {
    return senders.stream()
        .flatMap(
            sender ->
                receivers.stream()
                    .filter(receiver -> !receiver.equals(sender))
                    .map(receiver -> new Link(sender, receiver)));
  }

  /** Returns the links of the opposite direction. */
  public LinkGroup reverse() {
    return new LinkGroup(receivers, senders);
  }
}

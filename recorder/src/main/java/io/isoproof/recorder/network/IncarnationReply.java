package io.isoproof.recorder.network;

import java.util.List;

/** A reply that may be counted toward a majority, with its sender's crash vector. */
interface IncarnationReply {
  int recorder();

  List<Long> incarnations();

  /** Returns the replies whose sender no other reply shows as restarted or replaced. */
  static <R extends IncarnationReply> List<R> selectCurrent(List<R> replies) {
    return replies.stream()
        .filter(reply -> replies.stream().noneMatch(reply::isSupersededBy))
        .toList();
  }

  default boolean isSupersededBy(IncarnationReply other) {
    return other.incarnations().get(recorder()) > incarnations().get(recorder());
  }
}

package io.isoproof.history.batch;

import io.isoproof.history.ClockSample;

/**
 * Receives the events of a batch, in the order of these methods. A {@link Request} is valid only
 * during the call.
 */
public interface BatchVisitor {
  default void visitInvocation(long invocation, Request request) {}

  default void visitCompletion(Completion completion, Request request) {}

  default void visitCancellation(long invocation) {}

  default void visitClockSample(ClockSample sample) {}

  default void visitHandover(Handover handover) {}

  default void visitControlRecord(String json) {}
}

package io.isoproof.agent.service;

import io.isoproof.agent.protocol.CoordinatorRequest;
import java.util.concurrent.CompletableFuture;

/** One connection to a coordinator. Values that stand for the same connection are equal. */
public interface CoordinatorLink {
  boolean isOpen();

  /** Returns the numeric address of the agent's end. */
  String getLocalHost();

  /** Sends {@code report} without blocking. The future fails if no reply arrives in time. */
  CompletableFuture<Void> sendReport(CoordinatorRequest.Report report);
}

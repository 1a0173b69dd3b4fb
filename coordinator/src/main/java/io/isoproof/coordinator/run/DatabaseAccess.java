package io.isoproof.coordinator.run;

import io.isoproof.agent.protocol.RunAssignment;
import io.isoproof.api.Node;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The coordinator's calls into the database plugin. A future may never complete. */
public interface DatabaseAccess {
  /** Returns what agents need to open the run, secret options included. */
  RunAssignment getAssignment();

  String redactSecrets(String text);

  /** Returns whether the plugin declares a node's exit normal. */
  boolean isNormalExit(int exitCode, String description);

  CompletableFuture<Boolean> checkReadiness(Node node);

  /** Sets up each cluster for which no earlier call has succeeded. */
  CompletableFuture<Boolean> setUpDatabase();

  CompletableFuture<Boolean> tearDownDatabase();

  CompletableFuture<List<String>> findPrimaries(int clusterIndex);

  CompletableFuture<Boolean> closeDatabase();
}

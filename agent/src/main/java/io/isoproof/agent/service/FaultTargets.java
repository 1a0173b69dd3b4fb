package io.isoproof.agent.service;

import io.isoproof.api.Cluster;
import io.isoproof.api.FaultContext;
import io.isoproof.api.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** Serves the methods of {@link FaultContext} with the same names, for each local node. */
public interface FaultTargets {
  Node getNode(String name) throws IOException;

  Cluster getCluster(String name) throws IOException;

  Path getDirectory(String name);

  Path getStateDirectory(long faultId, String name);

  Map<String, String> getEnvironment(long faultId, String name) throws IOException;
}

package io.isoproof.core.config;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.core.fault.CustomFaults;
import io.isoproof.recorder.protocol.RecorderPlacement;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * What all agents of a run share.
 *
 * @param cluster the run ID, all nodes, and the plugin's options. An agent ignores options of scope
 *     LOCAL, and keeps those of scope SECRET in memory only.
 * @param recorderAddresses the recorders' placement, as {@link RecorderPlacement#formatAddresses}
 *     returns it
 * @param clockOffsetsEnabled starts nodes with the library that clock offset faults require
 * @param clusterOptions for each cluster under test, the options that override the common ones. The
 *     clusters have equal, consecutive parts of the nodes.
 * @param logPatterns the regular expressions of {@code health.log-patterns}
 * @param optionRequirements what an agent's local options must satisfy before it connects to a node
 * @param volumeBytes the size of each node's volume, or 0 if no fault needs volumes
 */
public record RunAssignment(
    String pluginName,
    Cluster cluster,
    List<String> recorderAddresses,
    boolean clockOffsetsEnabled,
    List<Map<String, String>> clusterOptions,
    List<String> logPatterns,
    List<OptionRequirement> optionRequirements,
    long volumeBytes,
    CustomFaults customFaults) {
  private static final int MAX_RUN_ID_LENGTH = 32;

  public RunAssignment {
    clusterOptions = Objects.requireNonNullElse(clusterOptions, List.of(Map.of()));
    customFaults = Objects.requireNonNullElse(customFaults, CustomFaults.NONE);
    logPatterns = Objects.requireNonNullElse(logPatterns, List.of());
    optionRequirements = Objects.requireNonNullElse(optionRequirements, List.of());
  }

  /** Creates the assignment of a run with one cluster. */
  public RunAssignment(
      String pluginName,
      Cluster cluster,
      List<String> recorderAddresses,
      boolean clockOffsetsEnabled) {
    this(
        pluginName,
        cluster,
        recorderAddresses,
        clockOffsetsEnabled,
        List.of(Map.of()),
        List.of(),
        List.of(),
        0,
        CustomFaults.NONE);
  }

  /** Returns this assignment with {@code options} in place of the common ones. */
  public RunAssignment withOptions(Map<String, String> options) {
    return new RunAssignment(
        pluginName,
        new Cluster(runId(), cluster.nodes(), options),
        recorderAddresses,
        clockOffsetsEnabled,
        clusterOptions,
        logPatterns,
        optionRequirements,
        volumeBytes,
        customFaults);
  }

  /** Returns one cluster as its plugin sees it: with its own run ID, and node indexes from 0. */
  public Cluster createCluster(int clusterIndex, Map<String, String> commonOptions) {
    String id = clusterOptions.size() == 1 ? runId() : runId() + "_c" + (clusterIndex + 1);
    Map<String, String> options = new HashMap<>(commonOptions);
    options.putAll(clusterOptions.get(clusterIndex));
    return new Cluster(
        id.substring(Math.max(0, id.length() - MAX_RUN_ID_LENGTH)),
        listNodes(clusterIndex).stream().map(this::toClusterNode).toList(),
        options);
  }

  /** Returns the options of the cluster that has the node {@code name}, or else of the first. */
  public Map<String, String> resolveNodeOptions(String name) {
    int clusterIndex = findNode(name).map(this::computeClusterIndex).orElse(0);
    return createCluster(clusterIndex, cluster.options()).options();
  }

  /** Returns the nodes of one cluster, with their run-wide indexes. */
  public List<Node> listNodes(int clusterIndex) {
    return cluster
        .nodes()
        .subList(
            clusterIndex * countNodesPerCluster(), (clusterIndex + 1) * countNodesPerCluster());
  }

  /** Returns {@code node} with its index in its cluster instead of its run-wide one. */
  public Node toClusterNode(Node node) {
    return new Node(node.index() % countNodesPerCluster(), node.name(), node.host(), node.port());
  }

  public int computeClusterIndex(Node node) {
    return node.index() / countNodesPerCluster();
  }

  private int countNodesPerCluster() {
    return cluster.nodes().size() / clusterOptions.size();
  }

  public String runId() {
    return cluster.runId();
  }

  /** Returns this assignment with the replacements that {@code addresses} add to it. */
  public RunAssignment mergeRecorders(List<String> addresses) {
    RecorderPlacement merged =
        RecorderPlacement.parseAddresses(recorderAddresses)
            .merge(RecorderPlacement.parseAddresses(addresses));
    return new RunAssignment(
        pluginName,
        cluster,
        merged.formatAddresses(),
        clockOffsetsEnabled,
        clusterOptions,
        logPatterns,
        optionRequirements,
        volumeBytes,
        customFaults);
  }

  public Optional<Node> findNode(String name) {
    return cluster.nodes().stream().filter(node -> node.name().equals(name)).findFirst();
  }

  public Node getNode(String name) throws IOException {
    return findNode(name)
        .orElseThrow(() -> new IOException("Run " + runId() + " has no node named " + name));
  }
}

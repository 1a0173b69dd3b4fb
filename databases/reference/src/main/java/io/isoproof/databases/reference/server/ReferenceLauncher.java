package io.isoproof.databases.reference.server;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.databases.reference.peer.BoundsFile;
import io.isoproof.databases.reference.protocol.AccessToken;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rocksdb.util.Environment;

/** Starts each node in a JVM of its own, with this process's Java runtime and class path. */
public final class ReferenceLauncher implements NodeLauncher {
  private static final List<String> JVM_OPTIONS =
      Stream.of("common", "collector-reset", "reference-node")
          .map(
              name ->
                  "@"
                      + Path.of(
                              System.getProperty("isoproof.home", ""),
                              "conf",
                              "jvm",
                              name + ".options")
                          .toAbsolutePath())
          .toList();

  private final Cluster cluster;

  public ReferenceLauncher(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public NodeCommand prepareStart(Node node, Path directory, boolean firstStart)
      throws IOException {
    Path boundsPath = BoundsFile.resolvePath(cluster.runId(), node);
    // The node cannot tell its last stop from a restart. Without the file, it asks its peers.
    boundsPath.toFile().deleteOnExit();
    if (firstStart) {
      BoundsFile.deleteExpiredFiles();
      try (BoundsFile boundsFile = new BoundsFile(boundsPath)) {
        boundsFile.initializeBounds();
      }
    }
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    String archiveDirectory = System.getProperty("isoproof.classArchives");
    if (archiveDirectory != null) {
      command.add("-XX:SharedArchiveFile=" + archiveDirectory + "/default.jsa");
    }
    if (Runtime.getRuntime().availableProcessors() == 1) {
      // C2 takes a third of a new leader's only core (journal/reference-one-core.md).
      command.add("-XX:TieredStopAtLevel=1");
    }
    Collections.addAll(command, "-cp", getAbsoluteClassPath(), NodeMain.class.getName());
    command.addAll(new NodeArguments(directory.toAbsolutePath(), cluster, node).formatArguments());
    return new NodeCommand.Foreground(
        command,
        Map.of(
            AccessToken.VARIABLE,
            cluster.getOption(PluginOption.RUN_SECRET),
            // Otherwise RocksDB starts a shell, ldd and grep in each node.
            "ROCKSDB_MUSL_LIBC",
            String.valueOf(Environment.isMuslLibc())),
        "TERM");
  }

  @Override
  public List<Path> getVolatileFiles(Node node, Path directory) {
    return List.of(BoundsFile.resolvePath(cluster.runId(), node));
  }

  private static String getAbsoluteClassPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}

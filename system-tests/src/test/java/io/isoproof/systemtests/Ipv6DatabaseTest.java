package io.isoproof.systemtests;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts replicated databases on the IPv6 loopback address, and attaches to them. */
class Ipv6DatabaseTest {
  @TempDir private Path directory;

  @ExtendedTest
  @ParameterizedTest
  @ValueSource(strings = {"mongodb", "postgresql", "mariadb"})
  void runIsValid(String plugin) throws Exception {
    assumeTrue(
        NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null,
        "this test needs IPv6");
    List<String> options = new ArrayList<>(List.of("--set=workload.live-keys=8"));
    if (plugin.equals("mariadb")) {
      // Both Galera nodes accept writes, so there is no default model.
      options.add("--set=consistency-models=[snapshot-isolation]");
    }
    try (var cluster =
            new LoopbackCluster(plugin, 2, directory, "::1")
                .startAndSetUp(LoopbackCluster::startNodes);
        TestRun run = cluster.startRun(options.toArray(String[]::new))) {
      run.stopAfterCoverage();
      run.awaitExit(0);
    }
  }
}

package io.isoproof.systemtests;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Path;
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
    try (var cluster =
            new LoopbackCluster(plugin, 2, directory, "::1")
                .startAndSetUp(LoopbackCluster::startNodes);
        TestRun run = cluster.startRun("--set=workload.live-keys=8")) {
      run.stopAfterCoverage();
      run.awaitExit(0);
    }
  }
}

package io.isoproof.systemtests;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Gives concurrent tests disjoint port ranges. They lie below the ephemeral ports, which any
 * outgoing connection can take. Thread-safe.
 */
public final class TestPorts {
  private static int nextPort = ThreadLocalRandom.current().nextInt(10_000, 20_000);

  private TestPorts() {}

  /** Returns the first of {@code portCount} consecutive free loopback ports. */
  public static synchronized int allocatePorts(int portCount) {
    int firstPort = nextPort;
    for (; nextPort < firstPort + portCount; nextPort++) {
      try {
        new ServerSocket(nextPort, 1, InetAddress.getLoopbackAddress()).close();
      } catch (IOException _) {
        firstPort = nextPort + 1;
      }
    }
    return firstPort;
  }
}

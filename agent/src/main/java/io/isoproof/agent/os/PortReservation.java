package io.isoproof.agent.os;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Consecutive TCP ports for processes that bind them later, and again after each restart. No other
 * reservation in the network namespace overlaps them. They are outside the ephemeral range, which
 * any outgoing connection can take, unless that range leaves too few.
 *
 * <p>Ports are reserved in blocks. A block's lock is a socket that is bound to the block's lock
 * port, so it holds across users and ends with its process. Owned by one thread.
 */
public final class PortReservation implements AutoCloseable {
  private static final int FIRST_LOCK_PORT = 10_000;
  private static final int BLOCK_COUNT = 440;
  private static final int PORTS_PER_BLOCK = 50;
  private static final int FIRST_BLOCK_PORT = 10_500;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  private final int firstBlock;
  private final int portCount;
  private final List<Socket> locks = new ArrayList<>();

  private PortReservation(int firstBlock, int portCount) {
    this.firstBlock = firstBlock;
    this.portCount = portCount;
  }

  /** Reserves {@code portCount} consecutive ports that are unused on every address. */
  public static PortReservation reservePorts(int portCount) throws IOException {
    String[] ephemeralRange = Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s+", 2);
    return reservePorts(
        portCount, Integer.parseInt(ephemeralRange[0]), Integer.parseInt(ephemeralRange[1]));
  }

  static PortReservation reservePorts(int portCount, int minEphemeralPort, int maxEphemeralPort)
      throws IOException {
    List<PortReservation> candidates =
        new ArrayList<>(
            IntStream.rangeClosed(0, BLOCK_COUNT - Math.ceilDiv(portCount, PORTS_PER_BLOCK))
                .mapToObj(block -> new PortReservation(block, portCount))
                .toList());
    // The nodes of an interrupted run keep their ports without a lock, so reuse must be rare.
    Collections.shuffle(candidates);
    candidates.sort(
        Comparator.comparing(
            candidate -> candidate.overlapsRange(minEphemeralPort, maxEphemeralPort)));
    for (PortReservation candidate : candidates) {
      try {
        candidate.lockAndProbePorts();
        return candidate;
      } catch (IOException e) {
        candidate.close();
        if (!(e instanceof BindException)) {
          throw e;
        }
      }
    }
    throw new IOException(
        "found no %d consecutive free ports from %d to %d"
            .formatted(
                portCount, FIRST_BLOCK_PORT, FIRST_BLOCK_PORT + BLOCK_COUNT * PORTS_PER_BLOCK - 1));
  }

  public int getFirstPort() {
    return FIRST_BLOCK_PORT + firstBlock * PORTS_PER_BLOCK;
  }

  private boolean overlapsRange(int minPort, int maxPort) {
    return getFirstPort() <= maxPort && getFirstPort() + portCount > minPort;
  }

  /** Locks first, because a probe would make a concurrent bind by the port's owner fail. */
  private void lockAndProbePorts() throws IOException {
    for (int index = 0; index < Math.ceilDiv(portCount, PORTS_PER_BLOCK); index++) {
      Socket lock = new Socket();
      locks.add(lock);
      lock.bind(
          new InetSocketAddress(
              InetAddress.getLoopbackAddress(), FIRST_LOCK_PORT + firstBlock + index));
    }
    for (int index = 0; index < portCount; index++) {
      try (Socket probe = new Socket()) {
        probe.bind(new InetSocketAddress(getFirstPort() + index));
      }
    }
  }

  @Override
  public void close() {
    try {
      for (Socket lock : locks) {
        lock.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

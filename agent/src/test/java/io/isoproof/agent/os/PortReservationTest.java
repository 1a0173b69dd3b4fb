package io.isoproof.agent.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A narrow range of preferred ports makes a random choice collide. */
class PortReservationTest {
  private static final int MAX_PORT = 65_535;

  private final List<PortReservation> reservations = new ArrayList<>();

  @AfterEach
  void releasePorts() {
    reservations.forEach(PortReservation::close);
  }

  @Test
  void reservationsAreDisjointAlthoughNoPortIsBound() throws IOException {
    List<Integer> ports = new ArrayList<>();
    for (int portCount : List.of(1, 50, 51, 120, 1, 50, 51, 120)) {
      int firstPort = reservePorts(portCount, 10_700);
      IntStream.range(firstPort, firstPort + portCount).forEach(ports::add);
    }

    assertThat(ports).doesNotHaveDuplicates();
  }

  @Test
  void portsAreOutsideTheEphemeralRange() throws IOException {
    for (int index = 0; index < 20; index++) {
      assertThat(reservePorts(50, 21_000)).isLessThanOrEqualTo(21_000 - 50);
    }
  }

  @Test
  void portThatIsInUseOnAnotherAddressIsSkipped() throws IOException {
    ServerSocket server;
    try (PortReservation first = PortReservation.reservePorts(2, 10_550, MAX_PORT)) {
      server = new ServerSocket(first.getFirstPort() + 1, 1, InetAddress.ofLiteral("127.0.0.2"));
    }

    try (server) {
      assertThat(reservePorts(2, 10_550)).isNotEqualTo(server.getLocalPort() - 1);
    }
  }

  @Test
  void closedReservationsDoNotExhaustThePorts() throws IOException {
    for (int index = 0; index < 1_000; index++) {
      try (PortReservation reservation = PortReservation.reservePorts(1)) {
        assertThat(reservation.getFirstPort()).isBetween(10_500, 32_499);
      }
    }
  }

  @Test
  void requestForTooManyPortsNamesTheRange() {
    assertThatIOException()
        .isThrownBy(() -> PortReservation.reservePorts(30_000))
        .withMessage("found no 30000 consecutive free ports from 10500 to 32499");
  }

  private int reservePorts(int portCount, int minEphemeralPort) throws IOException {
    reservations.add(PortReservation.reservePorts(portCount, minEphemeralPort, MAX_PORT));
    return reservations.getLast().getFirstPort();
  }
}

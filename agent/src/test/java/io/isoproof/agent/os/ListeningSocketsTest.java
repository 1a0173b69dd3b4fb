package io.isoproof.agent.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.channels.ServerSocketChannel;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListeningSocketsTest {
  /** Java's default socket has the family AF_INET6 if the kernel has it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsThePortOfAListeningSocketOfEitherFamily(boolean isIpv4Only) throws IOException {
    try (ServerSocketChannel server =
        isIpv4Only
            ? ServerSocketChannel.open(StandardProtocolFamily.INET)
            : ServerSocketChannel.open()) {
      int port =
          server
              .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
              .socket()
              .getLocalPort();

      Map<String, Integer> portsBySocket = ListeningSockets.findPortsBySocket();

      portsBySocket.values().removeIf(candidate -> candidate != port);
      assertThat(
              new ListeningSockets(portsBySocket.keySet())
                  .selectOwners(List.of(ProcessEntry.readCurrent())))
          .hasSize(1);
    }
  }
}

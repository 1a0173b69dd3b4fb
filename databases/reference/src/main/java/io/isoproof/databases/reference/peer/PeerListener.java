package io.isoproof.databases.reference.peer;

import io.isoproof.databases.reference.protocol.AccessToken;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import org.apache.ratis.util.function.CheckedConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves each accepted connection on a daemon thread of its own. Thread-safe. */
public final class PeerListener implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerListener.class);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  private final ServerSocket serverSocket = new ServerSocket();
  private final String threadName;
  private final AccessToken token;
  private final CheckedConsumer<PeerConnection, IOException> handler;

  public PeerListener(
      String threadName, AccessToken token, CheckedConsumer<PeerConnection, IOException> handler)
      throws IOException {
    this.threadName = threadName;
    this.token = token;
    this.handler = handler;
  }

  public void startListening(InetSocketAddress address) throws IOException {
    serverSocket.setReuseAddress(true);
    serverSocket.bind(address);
    Thread.ofPlatform().daemon().name(threadName + "-listener").start(this::acceptConnections);
  }

  @Override
  public void close() throws IOException {
    serverSocket.close();
  }

  private void acceptConnections() {
    while (!serverSocket.isClosed()) {
      try {
        Socket socket = serverSocket.accept();
        Thread.ofPlatform().daemon().name(threadName).start(() -> serveConnection(socket));
      } catch (IOException e) {
        LOGGER.debug("Cannot accept a connection on {}", serverSocket, e);
      }
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      PeerConnection connection = new PeerConnection(socket, IDLE_TIMEOUT);
      if (!token.matches(connection.getInput().readNBytes(token.getLength()))) {
        throw new IOException("the peer lacks the run's secret");
      }
      handler.accept(connection);
    } catch (IOException e) {
      LOGGER.debug("The connection from {} ended", socket.getRemoteSocketAddress(), e);
    }
  }
}

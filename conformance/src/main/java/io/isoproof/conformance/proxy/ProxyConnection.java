package io.isoproof.conformance.proxy;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.jspecify.annotations.Nullable;

/** Relays one TCP connection, with one thread for each direction. Thread-safe. */
final class ProxyConnection implements Closeable {
  private static final int BUFFER_BYTES = 16_384;

  private final Socket client;
  private final Socket server = new Socket();
  private @Nullable ProxyFault fault;
  private boolean affected;

  ProxyConnection(Socket client) {
    this.client = client;
  }

  /** Returns when the server has closed the connection, or when either socket has failed. */
  void relayUntilClosed(InetSocketAddress serverAddress) {
    try (client;
        server) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      server.connect(serverAddress);
      Thread.startVirtualThread(this::relayRequests);
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int length; (length = server.getInputStream().read(buffer)) >= 0; ) {
        if (admitReply()) {
          client.getOutputStream().write(buffer, 0, length);
        }
      }
    } catch (IOException _) {
      // Closing both sockets passes the failure on to the peer.
    }
  }

  private void relayRequests() {
    // Only the output is shut down, so that the server still executes what it has received.
    try (Closeable _ = server::shutdownOutput) {
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int length; (length = client.getInputStream().read(buffer)) >= 0; ) {
        if (admitRequest()) {
          server.getOutputStream().write(buffer, 0, length);
        }
      }
    } catch (IOException | InterruptedException _) {
      // The server reads the end of the stream and closes the connection.
    }
  }

  private synchronized boolean admitReply() throws IOException {
    if (fault == null || !fault.discardsReplies()) {
      return true;
    }
    affected = true;
    if (fault == ProxyFault.CONNECTION_LOSS) {
      close();
    }
    return false;
  }

  private synchronized boolean admitRequest() throws IOException, InterruptedException {
    if (fault == ProxyFault.DISCONNECTED_REQUEST_LOSS) {
      close();
    }
    if (fault == ProxyFault.REQUEST_LOSS || fault == ProxyFault.DISCONNECTED_REQUEST_LOSS) {
      affected = true;
      return false;
    }
    if (fault == ProxyFault.DISCONNECTED_REQUEST_DELAY) {
      client.close();
    }
    while (fault != null && fault.delaysRequests()) {
      affected = true;
      wait();
    }
    return true;
  }

  synchronized void applyFault(ProxyFault newFault) {
    fault = newFault;
  }

  /** Returns whether the fault affected any data. A connection that lost data is closed. */
  synchronized boolean healFault() throws IOException {
    boolean wasAffected = affected;
    if (affected && (fault == ProxyFault.REPLY_LOSS || fault == ProxyFault.REQUEST_LOSS)) {
      close();
    }
    fault = null;
    affected = false;
    notifyAll();
    return wasAffected;
  }

  @Override
  public void close() throws IOException {
    client.close();
    server.close();
  }
}

package io.isoproof.databases.reference.peer;

import io.isoproof.databases.reference.protocol.AccessToken;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;

/**
 * A buffered socket to a node. One thread may read while another writes, and any thread may close
 * it.
 */
public final class PeerConnection implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofMillis(500);
  private static final int BUFFER_SIZE = 1 << 16;

  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;

  PeerConnection(Socket socket, Duration readTimeout) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) readTimeout.toMillis());
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_SIZE));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_SIZE));
  }

  /** Connects {@code socket}. The caller closes it, and can cancel the attempt by doing so. */
  public static PeerConnection connectSocket(
      Socket socket, InetSocketAddress address, AccessToken token, Duration readTimeout)
      throws IOException {
    return connectSocket(socket, address, token, CONNECT_TIMEOUT, readTimeout);
  }

  public static PeerConnection connectSocket(
      Socket socket,
      InetSocketAddress address,
      AccessToken token,
      Duration connectTimeout,
      Duration readTimeout)
      throws IOException {
    socket.connect(address, (int) connectTimeout.toMillis());
    PeerConnection connection = new PeerConnection(socket, readTimeout);
    connection.output.write(token.getBytes());
    connection.output.flush();
    return connection;
  }

  /** Replaces the read timeout. Zero is no timeout. */
  public void setReadTimeout(Duration timeout) throws IOException {
    socket.setSoTimeout((int) timeout.toMillis());
  }

  public DataInputStream getInput() {
    return input;
  }

  public DataOutputStream getOutput() {
    return output;
  }

  void sendRequest(int type, MessageLite request) throws IOException {
    output.writeByte(type);
    sendMessage(request);
  }

  void sendMessage(MessageLite message) throws IOException {
    message.writeDelimitedTo(output);
    output.flush();
  }

  <T> T receiveMessage(Parser<T> parser) throws IOException {
    T message = parser.parseDelimitedFrom(input);
    if (message == null) {
      throw new EOFException(socket.getRemoteSocketAddress() + " closed the connection");
    }
    return message;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}

package io.isoproof.benchmarks.witness;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Appends the batches of each connection to a new file, and acknowledges each with one byte. A
 * batch that is sent again after a reconnection is stored twice.
 */
public final class Collector {
  public static final String FILE_SUFFIX = ".witness";

  private Collector() {}

  /** Serves connections until {@code server} is closed, which throws a SocketException. */
  public static void acceptConnections(ServerSocket server, Path directory) throws IOException {
    Files.createDirectories(directory);
    System.err.println("Listening on " + server.getLocalSocketAddress());
    while (true) {
      Socket socket = server.accept();
      Thread.ofPlatform().daemon().start(() -> storeBatches(socket, directory));
    }
  }

  private static void storeBatches(Socket socket, Path directory) {
    try (socket;
        OutputStream file =
            Files.newOutputStream(Files.createTempFile(directory, "connection-", FILE_SUFFIX))) {
      socket.setTcpNoDelay(true);
      DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      FingerprintBatch batch;
      do {
        batch = FingerprintBatch.readBatch(input);
        file.write(batch.encodeBatch());
        socket.getOutputStream().write(1);
      } while (!batch.last());
    } catch (IOException e) {
      System.err.println("The connection from " + socket.getRemoteSocketAddress() + " ended: " + e);
    }
  }
}

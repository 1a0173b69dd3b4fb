package io.isoproof.benchmarks.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FingerprintSenderTest {
  @Test
  void resendsAnUnacknowledgedBatchAndMarksTheLastOne() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      FingerprintSender sender =
          new FingerprintSender((InetSocketAddress) server.getLocalSocketAddress());
      LongStream.range(0, 1_000).forEach(sender::addFingerprint);
      Thread closer = Thread.ofPlatform().start(sender::close);
      try (Socket socket = server.accept()) {
        assertThat(readBatch(socket).sequence()).isZero();
      }

      List<Long> received = new ArrayList<>();
      try (Socket socket = server.accept()) {
        boolean last = false;
        for (int sequence = 0; !last; sequence++) {
          FingerprintBatch batch = readBatch(socket);
          socket.getOutputStream().write(1);
          assertThat(batch.sequence()).isEqualTo(sequence);
          LongStream.of(batch.fingerprints()).forEach(received::add);
          last = batch.last();
        }
      }
      closer.join();
      assertThat(received).isEqualTo(LongStream.range(0, 1_000).boxed().toList());
    }
  }

  private static FingerprintBatch readBatch(Socket socket) throws IOException {
    return FingerprintBatch.readBatch(new DataInputStream(socket.getInputStream()));
  }
}

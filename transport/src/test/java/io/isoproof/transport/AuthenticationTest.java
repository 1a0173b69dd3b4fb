package io.isoproof.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class AuthenticationTest {
  private final EchoHandler server = new EchoHandler();
  @TempDir private Path directory;
  @AutoClose private Transport serverTransport;
  private Path fleetCredentials;
  private InetSocketAddress address;

  @BeforeEach
  void startListener() throws IOException {
    fleetCredentials = generateCredentials("fleet", Duration.ofDays(1));
    serverTransport = new Transport(1, fleetCredentials);
    address = listen(serverTransport);
  }

  private InetSocketAddress listen(Transport transport) throws IOException {
    return transport
        .listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            TestRequest.PROTOCOL,
            server)
        .getAddress();
  }

  private Path generateCredentials(String name, Duration validity) throws IOException {
    CredentialsGenerator.generateCredentials(directory.resolve(name), Instant.now().plus(validity));
    return directory.resolve(name);
  }

  /** Returns another fleet's identity that trusts this fleet, so only this fleet can object. */
  private Path generateForeignCredentials() throws IOException {
    Path foreign = generateCredentials("foreign", Duration.ofDays(1));
    Files.copy(
        fleetCredentials.resolve("ca.pem"),
        foreign.resolve("ca.pem"),
        StandardCopyOption.REPLACE_EXISTING);
    return foreign;
  }

  private List<Duration> callServer(Path credentials, String scope) throws IOException {
    try (Transport transport = new Transport(1, credentials)) {
      return transport
          .connect(address, new Protocol(scope, List.of(), Duration.ZERO), new EchoHandler())
          .join()
          .call(new TestRequest.Repeat(Duration.ZERO, 1), Duration.ofSeconds(30));
    }
  }

  private void verifyRejection(Path credentials, String scope) {
    assertThatThrownBy(() -> callServer(credentials, scope))
        .isInstanceOf(CompletionException.class)
        .hasMessageNotContaining("run-1");
    assertThat(server.connections).isEmpty();
  }

  @Test
  void peerWithTheFleetsCredentialsAndScopeIsServed() throws IOException {
    assertThat(callServer(fleetCredentials, "run-1")).hasSize(1);
  }

  @Test
  void peerOfAnotherRunIsRejectedWithoutLearningTheScope() {
    verifyRejection(fleetCredentials, "run-2");
  }

  @Test
  void peerWithoutTlsIsRejected() {
    verifyRejection(null, "run-1");
  }

  @Test
  void clientOfAnotherFleetIsRejected() throws IOException {
    verifyRejection(generateForeignCredentials(), "run-1");
  }

  @Test
  void listenerOfAnotherFleetIsRejected() throws IOException {
    try (Transport foreign = new Transport(1, generateForeignCredentials())) {
      address = listen(foreign);
      verifyRejection(fleetCredentials, "run-1");
    }
  }

  @Test
  void tlsClientWithoutACertificateIsRejected() throws IOException {
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .trustManager(fleetCredentials.resolve("ca.pem").toFile())
                .build();
    try (Socket socket =
        context
            .context()
            .getSocketFactory()
            .createSocket(address.getAddress(), address.getPort())) {
      assertThatThrownBy(
              () -> {
                socket.getOutputStream().write(WireFrames.encodeHello());
                new DataInputStream(socket.getInputStream()).readInt();
              })
          .isInstanceOf(IOException.class);
    }
    assertThat(server.connections).isEmpty();
  }

  @Test
  void addressOffLoopbackNeedsCredentials() throws IOException {
    try (Transport plain = new Transport(1, null)) {
      InetSocketAddress wildcard = new InetSocketAddress(address.getPort());
      assertThatThrownBy(() -> plain.listen(wildcard, TestRequest.PROTOCOL, server))
          .hasMessageContaining("requires mutual TLS");
      assertThatThrownBy(plain.connect(wildcard, TestRequest.PROTOCOL, server)::join)
          .hasMessageContaining("requires mutual TLS");
    }
  }

  @Test
  void missingAndExpiredCredentialsAreNamed() throws IOException {
    Path expired = generateCredentials("expired", Duration.ofHours(-1));
    assertThatThrownBy(() -> new Transport(1, expired)).hasMessageContaining("expired at");
    assertThatThrownBy(() -> new Transport(1, directory)).hasMessageContaining("ca.pem");
  }

  @Test
  void generatedKeyIsPrivateAndNeverOverwritten() throws IOException {
    assertThat(Files.getPosixFilePermissions(fleetCredentials.resolve("key.pem")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThatThrownBy(() -> generateCredentials("fleet", Duration.ofDays(1)))
        .hasMessageContaining("exists");
  }
}

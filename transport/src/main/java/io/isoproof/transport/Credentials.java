package io.isoproof.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;

/**
 * The TLS contexts of a credentials directory. A peer is trusted if the directory's own authority
 * signed its certificate. Host names are not checked, so machines can be added and replaced.
 */
public record Credentials(SslContext clientContext, SslContext serverContext) {
  static final String AUTHORITY_FILE = "ca.pem";
  static final String CERTIFICATE_FILE = "certificate.pem";
  static final String KEY_FILE = "key.pem";
  private static final String TLS_VERSION = "TLSv1.3";

  static Credentials load(Path directory) throws IOException {
    File authority = requireFile(directory, AUTHORITY_FILE);
    File certificate = requireFile(directory, CERTIFICATE_FILE);
    File key = requireFile(directory, KEY_FILE);
    Instant expiry = readExpiry(directory);
    if (expiry.isBefore(Instant.now())) {
      throw new IOException("The credentials in " + directory + " expired at " + expiry);
    }
    try {
      return new Credentials(
          SslContextBuilder.forClient()
              .keyManager(certificate, key)
              .trustManager(authority)
              .endpointIdentificationAlgorithm(null)
              .protocols(TLS_VERSION)
              .build(),
          SslContextBuilder.forServer(certificate, key)
              .trustManager(authority)
              .clientAuth(ClientAuth.REQUIRE)
              .protocols(TLS_VERSION)
              .build());
    } catch (IllegalArgumentException e) {
      throw new IOException("Invalid credentials in " + directory + ": " + e.getMessage(), e);
    }
  }

  /** Returns the end of the validity of the certificate in {@code directory}. */
  public static Instant readExpiry(Path directory) throws IOException {
    Path file = directory.resolve(CERTIFICATE_FILE);
    try (InputStream input = Files.newInputStream(file)) {
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      return certificate.getNotAfter().toInstant();
    } catch (CertificateException e) {
      throw new IOException(file + " is not a certificate: " + e.getMessage(), e);
    }
  }

  private static File requireFile(Path directory, String name) throws IOException {
    Path file = directory.resolve(name);
    if (!Files.isReadable(file)) {
      throw new IOException(
          "Cannot read " + file + ". Generate credentials with 'isoproof credentials DIRECTORY'");
    }
    return file.toFile();
  }
}

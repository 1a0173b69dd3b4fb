package io.isoproof.transport;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * Generates the credentials of one fleet: a new authority, and one certificate that it signs. The
 * authority's key is discarded, so nobody can issue another certificate.
 */
public final class CredentialsGenerator {
  private static final X500Name AUTHORITY_NAME = new X500Name("CN=Isoproof fleet authority");
  private static final X500Name MEMBER_NAME = new X500Name("CN=Isoproof fleet member");
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  private CredentialsGenerator() {}

  /** Writes credentials that only their owner can read. Fails rather than overwrite any. */
  public static void generateCredentials(Path directory, Instant expiry) throws IOException {
    for (String name :
        List.of(Credentials.AUTHORITY_FILE, Credentials.CERTIFICATE_FILE, Credentials.KEY_FILE)) {
      if (Files.exists(directory.resolve(name))) {
        throw new IOException(name + " exists: choose a new directory");
      }
    }
    Files.createDirectories(directory);
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair authority = generator.generateKeyPair();
      KeyPair member = generator.generateKeyPair();
      writePem(
          directory.resolve(Credentials.AUTHORITY_FILE),
          "CERTIFICATE",
          signCertificate(authority, AUTHORITY_NAME, authority.getPublic(), expiry));
      writePem(
          directory.resolve(Credentials.CERTIFICATE_FILE),
          "CERTIFICATE",
          signCertificate(authority, MEMBER_NAME, member.getPublic(), expiry));
      writePem(
          directory.resolve(Credentials.KEY_FILE), "PRIVATE KEY", member.getPrivate().getEncoded());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("This Java runtime does not support ECDSA with P-256", e);
    }
  }

  private static byte[] signCertificate(
      KeyPair authority, X500Name subject, PublicKey subjectKey, Instant expiry)
      throws IOException, OperatorCreationException {
    boolean isAuthority = subject.equals(AUTHORITY_NAME);
    return new JcaX509v3CertificateBuilder(
            AUTHORITY_NAME,
            new BigInteger(127, RANDOM),
            Date.from(Instant.now().minus(CLOCK_TOLERANCE)),
            Date.from(expiry),
            subject,
            subjectKey)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority))
        .addExtension(
            Extension.keyUsage,
            true,
            new KeyUsage(isAuthority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature))
        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(authority.getPrivate()))
        .getEncoded();
  }

  private static void writePem(Path file, String type, byte[] content) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try (PemWriter writer =
        new PemWriter(
            Files.newBufferedWriter(file, StandardOpenOption.WRITE, StandardOpenOption.SYNC))) {
      writer.writeObject(new PemObject(type, content));
    }
  }
}

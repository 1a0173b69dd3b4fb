package io.isoproof.agent.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.PluginOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;

/**
 * Stores the value of {@link PluginOption#ofRunSecret} in {@code directory}, so that only its owner
 * can read it (journal/run-credentials.md).
 */
public record RunSecretFile(Path directory) {
  private static final int SECRET_BYTE_COUNT = 16;

  public static boolean isUsedBy(DatabasePlugin plugin) {
    return plugin.getOptions().contains(PluginOption.ofRunSecret());
  }

  public static String generateSecret() {
    byte[] bytes = new byte[SECRET_BYTE_COUNT];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  public Path resolvePath() {
    return directory.resolve(PluginOption.RUN_SECRET);
  }

  public Optional<String> readSecret() throws IOException {
    return Files.exists(resolvePath())
        ? Optional.of(Files.readString(resolvePath()).strip())
        : Optional.empty();
  }

  /** Replaces the file atomically and durably. */
  public void writeSecret(String secret) throws IOException {
    Path partialFile =
        Files.createDirectories(directory).resolve(PluginOption.RUN_SECRET + ".partial");
    Files.deleteIfExists(partialFile);
    Files.createFile(
        partialFile,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.write(
        partialFile, secret.getBytes(UTF_8), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(partialFile, resolvePath(), StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  public void deleteSecret() throws IOException {
    Files.deleteIfExists(resolvePath());
  }
}

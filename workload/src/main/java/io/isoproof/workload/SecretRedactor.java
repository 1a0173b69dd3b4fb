package io.isoproof.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.api.Cluster;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.PluginOption;
import io.isoproof.api.support.EmbeddedSecret;
import io.isoproof.api.support.LineSplitter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes secrets from text, also where JSON, XML, SQL, a shell, a string literal or a URL has
 * escaped their characters. Each line of a secret counts as a secret, because logs are redacted
 * line by line. Immutable.
 *
 * <p>Secrets that are recognized in local options are redacted too: the password of a URL, or the
 * value of a parameter whose name ends in {@code password}, {@code secret}, {@code api-key} or the
 * like. Other encodings, such as Base64, are not recognized.
 */
public final class SecretRedactor {
  private static final String ESCAPED_CHARACTER =
      "(?:\\\\{1,4}(?:u\\p{XDigit}{4}|x\\p{XDigit}{2}|t)|%\\p{XDigit}{2}|&#?\\w{2,6};){1,4}|\\+";

  /** SQL and CSV double a quote, and a shell ends its string around one. */
  private static final String ESCAPED_QUOTE = "[\"'\\\\]{1,8}";

  private static final int SCAN_BYTE_COUNT = 1 << 16;

  private final List<Pattern> patterns;

  /** The value of {@link PluginOption#ofRunSecret}, which has no character to escape. */
  private final @Nullable String runSecret;

  public SecretRedactor(DatabasePlugin plugin, Cluster cluster) {
    this(plugin, cluster.options());
  }

  public SecretRedactor(DatabasePlugin plugin, Map<String, String> options) {
    this(
        listSecrets(plugin, options),
        options.values().stream()
            .flatMap(value -> EmbeddedSecret.findShortPrefixes(value).stream())
            .map(EmbeddedSecret::value)
            .toList(),
        options.get(PluginOption.RUN_SECRET));
  }

  public SecretRedactor(Collection<String> secrets) {
    this(secrets, List.of(), null);
  }

  /** {@code shortPrefixes} are redacted only as whole words. */
  private SecretRedactor(
      Collection<String> secrets, Collection<String> shortPrefixes, @Nullable String runSecret) {
    this.runSecret = runSecret;
    patterns =
        Stream.concat(
                formatPatterns(secrets),
                formatPatterns(shortPrefixes).map(prefix -> "(?<!\\w)" + prefix + "(?!\\w)"))
            .map(Pattern::compile)
            .toList();
  }

  private static Stream<String> formatPatterns(Collection<String> secrets) {
    // Longest first, because one secret may contain another.
    return secrets.stream()
        .flatMap(String::lines)
        .filter(line -> !line.isBlank())
        .sorted(Comparator.comparingInt(String::length).reversed())
        .map(SecretRedactor::formatPattern);
  }

  /** Returns the user's secret options, and each password inside the value of any option. */
  public static List<String> listSecrets(DatabasePlugin plugin, Map<String, String> options) {
    return Stream.concat(
            plugin.getOptions().stream()
                .filter(option -> option.scope() == PluginOption.Scope.SECRET)
                .filter(option -> !option.name().equals(PluginOption.RUN_SECRET))
                .map(option -> options.getOrDefault(option.name(), "")),
            options.values().stream()
                .flatMap(value -> EmbeddedSecret.findSecrets(value).stream())
                .map(EmbeddedSecret::value))
        .filter(secret -> !secret.isBlank())
        .toList();
  }

  private static String formatPattern(String secret) {
    return secret
        .codePoints()
        .mapToObj(Character::toString)
        .map(SecretRedactor::formatCharacterPattern)
        .collect(Collectors.joining());
  }

  private static String formatCharacterPattern(String character) {
    if (character.matches("\\w")) {
      return character;
    }
    String literal =
        character.matches("[\"']") ? ESCAPED_QUOTE : "\\\\{0,4}" + Pattern.quote(character);
    return "(?:" + ESCAPED_CHARACTER + "|" + literal + ")";
  }

  /** Returns whether the user has given any secret. The run's generated one does not count. */
  public boolean hasSecrets() {
    return !patterns.isEmpty();
  }

  /**
   * Returns whether {@link #redactFile} must rewrite {@code file}. That needs disk space and alters
   * binary content, so the run's generated secret alone causes it only if the file has that secret.
   */
  public boolean needsRedaction(Path file) throws IOException {
    return Files.isRegularFile(file)
        && (hasSecrets() || (runSecret != null && containsText(file, runSecret)));
  }

  private static boolean containsText(Path file, String text) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      String window = "";
      for (byte[] bytes = input.readNBytes(SCAN_BYTE_COUNT);
          bytes.length > 0;
          bytes = input.readNBytes(SCAN_BYTE_COUNT)) {
        window =
            window.substring(Math.max(0, window.length() - text.length()))
                + new String(bytes, StandardCharsets.ISO_8859_1);
        if (window.contains(text)) {
          return true;
        }
      }
      return false;
    }
  }

  public String redactSecrets(String text) {
    String redacted = runSecret == null ? text : text.replace(runSecret, "[redacted]");
    for (Pattern pattern : patterns) {
      redacted = pattern.matcher(redacted).replaceAll("[redacted]");
    }
    return redacted;
  }

  /**
   * If there are secrets, sends {@code System.out} and {@code System.err}, redacted, to standard
   * error.
   */
  public void redactStandardStreams() {
    if (hasSecrets() || runSecret != null) {
      PrintStream stream =
          new PrintStream(
              createRedactingStream(new FileOutputStream(FileDescriptor.err)), true, UTF_8);
      System.setOut(stream);
      System.setErr(stream);
    }
  }

  /**
   * Redacts a text file in place, so that a process that appends to it can go on.
   *
   * @return the length of the redacted text, which excludes what that process has appended
   */
  public long redactFile(Path file) throws IOException {
    if (!needsRedaction(file)) {
      return file.toFile().length();
    }
    Path original =
        Files.copy(file, Path.of(file + ".unredacted"), StandardCopyOption.REPLACE_EXISTING);
    try (InputStream input = Files.newInputStream(original, StandardOpenOption.DELETE_ON_CLOSE)) {
      return writeRedacted(input, file);
    }
  }

  /**
   * Replaces the content of {@code target} with the redacted text of {@code input}, and returns its
   * length.
   */
  public long writeRedacted(InputStream input, Path target) throws IOException {
    try (FileOutputStream output = new FileOutputStream(target.toFile())) {
      try (OutputStream redactingOutput = createRedactingStream(output)) {
        input.transferTo(redactingOutput);
      }
      return output.getChannel().position();
    }
  }

  private OutputStream createRedactingStream(OutputStream destination) {
    PrintStream output = new PrintStream(destination, true, UTF_8);
    return new FilterOutputStream(new LineSplitter(line -> output.println(redactSecrets(line)))) {
      @Override
      public void write(byte[] bytes, int offset, int length) {
        try {
          out.write(bytes, offset, length);
        } catch (IOException e) {
          output.println("[redacted: " + e.getMessage() + "]");
        }
      }
    };
  }
}

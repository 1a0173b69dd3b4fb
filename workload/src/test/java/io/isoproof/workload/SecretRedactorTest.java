package io.isoproof.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecretRedactorTest {
  private final SecretRedactor redactor =
      new SecretRedactor(List.of("p\"a\\s sé", "", "first line\nsecond-line\n", "second"));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "p\"a\\s sé",
        "p\\\"a\\\\s s\\u00e9",
        "p\"a\\\\s s\\xc3\\xa9",
        "p%22a%5Cs+s%C3%A9",
        "p\\\\\\\"a\\\\\\\\s s\\\\u00e9",
        "first line",
        "second-line"
      })
  void redactsEachEscapedFormAndEachLine(String form) {
    assertThat(redactor.redactSecrets("login with <" + form + "> failed"))
        .isEqualTo("login with <[redacted]> failed");
  }

  @Test
  void runSecretCausesARewriteOnlyOfAFileThatHasIt(@TempDir Path directory) throws IOException {
    SecretRedactor generated = createRedactor(Map.of("run-secret", "0123abcd"));
    byte[] binaryContent = {-1, 0, '\r'};
    Path binary = Files.write(directory.resolve("binary"), binaryContent);
    String prefix = "x\n".repeat(32_766); // The secret spans two reads.
    Path log = Files.writeString(directory.resolve("log"), prefix + "0123abcd\n");

    generated.redactFile(binary);
    generated.redactFile(log);

    assertThat(binary).hasBinaryContent(binaryContent);
    assertThat(log).hasContent(prefix + "[redacted]\n");
  }

  private static SecretRedactor createRedactor(String command) {
    return createRedactor(Map.of("start-command", command));
  }

  private static SecretRedactor createRedactor(Map<String, String> options) {
    DatabasePlugin plugin =
        new DatabasePlugin() {
          @Override
          public String getName() {
            return "test";
          }

          @Override
          public Database openDatabase(Cluster cluster) {
            throw new UnsupportedOperationException();
          }
        };
    return new SecretRedactor(plugin, options);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "server --auth password=x7q,user=tester",
        "server --password x7q&wait",
        "client db?password=x7q&ssl",
        "server --config {auth:{password: x7q}}"
      })
  void redactsAShortPasswordBeforeASeparator(String command) {
    assertThat(createRedactor(command).redactSecrets("wrong password 'x7q', AUTH x7q"))
        .isEqualTo("wrong password '[redacted]', AUTH [redacted]");
  }

  @Test
  void shortPrefixOfAPasswordIsKeptInsideOtherWords() {
    assertThat(
            createRedactor("DB_PASSWORD=e,Xk29fjQw exec server")
                .redactSecrets("the server expects e,Xk29fjQw"))
        .isEqualTo("the server expects [redacted]");
  }

  @Test
  void redactsAFileThatIsStillOpenAndLeavesNoCopy(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("node.log"), "first, line\nkey: first line\n");

    try (OutputStream log = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
      redactor.redactFile(file);
      log.write('!');
    }

    assertThat(file).hasContent("first, line\nkey: [redacted]\n!");
    assertThat(directory.toFile().list()).containsExactly("node.log");
  }

  @Test
  void overlongLineIsOmittedAndLaterLinesAreKept(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("node.log"),
            "start\n" + "first line".repeat(2_000_000) + "\nend second\n");

    redactor.redactFile(file);

    assertThat(file)
        .hasContent("start\n[redacted: a line is longer than 16777216 bytes]\nend [redacted]\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "it''s \"me",
        "it's \"\"me",
        "it''''s \"me",
        "it'\\''s \"me",
        "it'\"'\"'s \"me",
        "it&#39;s &quot;me"
      })
  void redactsQuotesAsSqlCsvShellsAndXmlEscapeThem(String form) {
    assertThat(new SecretRedactor(List.of("it's \"me")).redactSecrets("PASSWORD '" + form + "'"))
        .isEqualTo("PASSWORD '[redacted]'");
  }
}

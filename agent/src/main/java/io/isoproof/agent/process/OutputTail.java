package io.isoproof.agent.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.agent.service.ProcessRecord;
import io.isoproof.history.Texts;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The end of the output of a process's latest incarnation, without secrets. An agent that awaits
 * the secrets journals a placeholder, and replaces it in its reports once it has them. Thread-safe.
 */
final class OutputTail {
  private static final int TAIL_LENGTH = 4_000;
  private static final int MAX_READ_BYTES = 1 << 20;
  private static final String PLACEHOLDER = "[redacted, because the secrets were unknown]";

  private final Path logFile;
  private final LaunchPlanner planner;

  /** The log's length at the launch, so that an earlier incarnation's output excuses no exit. */
  private volatile long launchOffset;

  /** The unredacted text for {@link #PLACEHOLDER}. */
  private volatile @Nullable String withheldText;

  OutputTail(Path logFile, LaunchPlanner planner) {
    this.logFile = logFile;
    this.planner = planner;
  }

  void setLaunchOffset(long offset) {
    launchOffset = offset;
  }

  String readText() {
    String text = readUnredactedText();
    if (planner.isAwaitingSecrets() && !text.isBlank()) {
      withheldText = text;
      return PLACEHOLDER;
    }
    return redactText(text);
  }

  /** Returns {@code process} with the text of each placeholder, if that can be redacted now. */
  ProcessRecord replacePlaceholders(ProcessRecord process) {
    return planner.isAwaitingSecrets()
        ? process
        : process.withJournal(process.journal().stream().map(this::replacePlaceholder).toList());
  }

  private ProcessEvent replacePlaceholder(ProcessEvent event) {
    if (!event.output().equals(PLACEHOLDER)) {
      return event;
    }
    // An earlier agent incarnation may have journaled the event.
    String text = Objects.requireNonNullElseGet(withheldText, this::readUnredactedText);
    String output = redactText(text);
    return new ProcessEvent(
        event.id(),
        event.timeKnown(),
        event.kind(),
        event
            .description()
            .replace(PLACEHOLDER, Texts.takeSuffix(output, ProcessEvent.QUOTED_OUTPUT_LENGTH)),
        event.exitCode(),
        output,
        event.limitation(),
        event.version());
  }

  private String redactText(String text) {
    return Texts.takeSuffix(planner.redactSecrets(text).strip(), TAIL_LENGTH);
  }

  private String readUnredactedText() {
    return readLastLines(logFile, launchOffset);
  }

  /**
   * Returns the end of {@code logFile} after {@code launchOffset}. It starts with a whole line if
   * that has less than about {@link #MAX_READ_BYTES}, because a part of a secret is not redacted.
   */
  static String readLastLines(Path logFile, long launchOffset) {
    try (InputStream log = Files.newInputStream(logFile)) {
      long size = Files.size(logFile);
      log.skipNBytes(Math.max(launchOffset <= size ? launchOffset : 0, size - MAX_READ_BYTES));
      String text = new String(log.readAllBytes(), UTF_8);
      return text.substring(text.lastIndexOf('\n', text.length() - 2 * TAIL_LENGTH) + 1);
    } catch (IOException _) {
      return "";
    }
  }
}

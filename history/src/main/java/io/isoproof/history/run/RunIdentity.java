package io.isoproof.history.run;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.isoproof.history.ControlRecord;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.storage.RunLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Tells which run a directory belongs to. */
public final class RunIdentity {
  private static final String RUN_ID_FIELD = "runId";

  private static final JsonMapper MAPPER = new JsonMapper();

  private RunIdentity() {}

  /** Returns the run of a recorder's directory, unless nothing readable in it names one. */
  public static Optional<String> findCopyRunId(Path copyDirectory) {
    return new RecorderCopy(copyDirectory, new GapList()).findRunId();
  }

  /** Returns the run that the manifest in {@code runDirectory} names, if it has a readable one. */
  static Optional<String> findManifestRunId(Path runDirectory) {
    try {
      return findRunIdField(Files.readString(runDirectory.resolve(RunLayout.MANIFEST_FILE)));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Returns the run that a coordinator named at the start of its control stream. */
  static Optional<String> findRecordedRunId(List<Segment> segments) {
    return segments.stream()
        .filter(
            segment ->
                segment.getSummary().ranges().stream()
                    .anyMatch(
                        range -> range.stream() <= ControlRecord.FIRST_STREAM && range.from() == 0))
        .flatMap(segment -> readControlRecords(segment).stream())
        .flatMap(record -> findRunIdField(record.json()).stream())
        .findFirst();
  }

  private static List<ControlRecord> readControlRecords(Segment segment) {
    try {
      return segment.readControlRecords();
    } catch (HistoryFormatException | UncheckedIOException _) {
      return List.of();
    }
  }

  private static Optional<String> findRunIdField(String json) {
    try {
      return Optional.ofNullable(MAPPER.readTree(json).path(RUN_ID_FIELD).textValue());
    } catch (JsonProcessingException _) {
      return Optional.empty();
    }
  }
}

package io.isoproof.report;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.cfg.MutableConfigOverride;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.proof.json.JsonDocuments;
import io.isoproof.proof.json.ProofJson;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ReleasedParameters;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;

/**
 * Reads and writes {@link RunResults} as one JSON object, which has elle-cli's fields. The proofs
 * can be large, so they come last, and are not read.
 */
public final class ResultsJson {
  public static final String FILE_NAME = "results.json";
  private static final String ANOMALIES_FIELD = "anomalies";

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .withConfigOverride(List.class, ResultsJson::readAbsentAsEmpty)
          .withConfigOverride(Map.class, ResultsJson::readAbsentAsEmpty)
          .withConfigOverride(SortedMap.class, ResultsJson::readAbsentAsEmpty)
          .addMixIn(ControlRecord.class, WithoutTypeName.class)
          .addModule(ResultsKeywords.createModule())
          .build();

  /** The name of a field gives the type of the control records in it. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NONE)
  private interface WithoutTypeName {}

  private ResultsJson() {}

  public static String formatReport(Report report) {
    StringWriter text = new StringWriter();
    printReport(report, text);
    return text.toString();
  }

  /** Writes the text of {@link #formatReport} without holding all of it. */
  public static void printReport(Report report, Writer output) {
    try {
      encodeReport(report).writeTo(output);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the content of results.json. */
  public static JsonDocuments.Content encodeReport(Report report) {
    ObjectNode root = MAPPER.valueToTree(RunResults.summarizeReport(report));
    root.path("faults").forEach(ResultsJson::addReleasedParameters);
    root.path("clusters").forEach(ResultsJson::removeEmptyProofs);
    ObjectNode anomalies = root.putObject(ANOMALIES_FIELD);
    for (ProofFile file : report.listProofFiles()) {
      anomalies
          .withArrayProperty(file.proof().type().toString())
          .add(ProofJson.toJsonTree(file.proof()));
    }
    return JsonDocuments.indentDocument(root);
  }

  /**
   * Reads results.json in {@code directory}. A list that an earlier release did not write is empty.
   *
   * @throws JsonProcessingException if the file is damaged, or is not one of Isoproof's
   */
  public static RunResults readResults(Path directory) throws IOException {
    try (InputStream input = new FileInputStream(directory.resolve(FILE_NAME).toFile())) {
      return readResults(input);
    }
  }

  /** As {@link #readResults(Path)}, from the contents of that file. */
  public static RunResults readResults(InputStream input) throws IOException {
    ObjectNode root = MAPPER.createObjectNode();
    try (JsonParser parser = MAPPER.createParser(input)) {
      parser.nextToken();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        if (name.equals(ANOMALIES_FIELD)) {
          parser.skipChildren();
        } else {
          root.set(name, parser.readValueAsTree());
        }
      }
      for (String name : List.of("valid?", "statistics")) {
        if (!root.hasNonNull(name)) {
          throw new JsonParseException(parser, FILE_NAME + " lacks the field " + name);
        }
      }
    }
    ResultsKeywords.addMissingOutcome(root);
    return MAPPER.treeToValue(root, RunResults.class);
  }

  /** As {@link #readResults}, but returns empty if the file is missing or unreadable. */
  public static Optional<RunResults> findResults(Path directory) {
    try {
      return Optional.of(readResults(directory));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static void readAbsentAsEmpty(MutableConfigOverride override) {
    override.setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY));
  }

  /** In a single history, only a cluster with proofs has that field. */
  private static void removeEmptyProofs(JsonNode cluster) {
    if (!cluster.has("cell") && cluster.path("proofs").isEmpty()) {
      ((ObjectNode) cluster).remove("proofs");
    }
  }

  private static void addReleasedParameters(JsonNode fault) {
    ObjectNode specification = fault.withObjectProperty("specification");
    ReleasedParameters.createResultsFields(
            MAPPER.convertValue(specification, FaultSpecification.class))
        .forEach((name, value) -> specification.set(name, MAPPER.valueToTree(value)));
  }
}

package io.isoproof.report;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import io.isoproof.proof.json.JsonDocuments;
import io.isoproof.proof.json.ProofJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** A proof and the path of its file, relative to the output directory. */
public record ProofFile(String path, Proof proof) {
  public static final String DIRECTORY = "proofs";
  public static final String PERMITTED_DIRECTORY = "permitted-proofs";

  private static final JsonMapper MAPPER = new JsonMapper();

  static List<ProofFile> assignPaths(
      String directory, Map<AnomalyType, List<Proof>> proofsByType, Set<String> reservedPaths) {
    List<ProofFile> files = new ArrayList<>();
    proofsByType.forEach(
        (type, proofs) -> {
          Iterator<String> paths =
              IntStream.iterate(1, number -> number + 1)
                  .mapToObj(number -> directory + "/" + type + "-" + number + ".json")
                  .filter(path -> !reservedPaths.contains(path))
                  .iterator();
          proofs.forEach(proof -> files.add(new ProofFile(paths.next(), proof)));
        });
    return files;
  }

  /** Returns which of the workload's shapes found the anomaly, if that is known. */
  public Optional<String> describeShapes() {
    return Optional.of(proof.shapes())
        .filter(names -> !names.isEmpty())
        .map(names -> "Workload shape: " + String.join(", ", names));
  }

  /** Returns the shell command that verifies this proof. A claim of absence needs the history. */
  public String formatVerifyCommand(Path outputDirectory, String historyPath) {
    String command =
        "isoproof verify " + Formats.quoteShellArgument(outputDirectory.resolve(path).toString());
    return proof.type() == AnomalyType.GARBAGE_READ
        ? command + " --history " + Formats.quoteShellArgument(historyPath)
        : command;
  }

  /** Returns the SHA-256 of the file without its white space. */
  public String computeDigest() {
    try {
      return JsonDocuments.computeDigest(
          output -> MAPPER.writeValue(output, ProofJson.toJsonTree(proof)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the {@link #computeDigest} of the JSON value that {@code file} starts with. */
  public static String computeDigest(Path file) throws IOException {
    return JsonDocuments.computeDigest(
        output -> {
          try (JsonParser parser = MAPPER.createParser(file.toFile());
              JsonGenerator generator = MAPPER.createGenerator(output)) {
            if (parser.nextToken() != null) {
              generator.copyCurrentStructure(parser);
            }
          }
        });
  }
}

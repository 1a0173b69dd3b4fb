package io.isoproof.report;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import io.isoproof.proof.json.ProofJson;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** A proof and the path of its file, relative to the output directory. */
public record ProofFile(String path, Proof proof) {
  public static final String DIRECTORY = "proofs";
  public static final String PERMITTED_DIRECTORY = "permitted-proofs";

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

  /** Returns the shell command that verifies this proof. A claim of absence needs the history. */
  public String formatVerifyCommand(Path outputDirectory, String historyPath) {
    String command =
        "isoproof verify " + Formats.quoteShellArgument(outputDirectory.resolve(path).toString());
    return proof.type() == AnomalyType.GARBAGE_READ
        ? command + " --history " + Formats.quoteShellArgument(historyPath)
        : command;
  }

  public String computeDigest() {
    return computeDigest(ProofJson.toJsonTree(proof));
  }

  /** Returns the SHA-256 of {@code document} without its white space. */
  public static String computeDigest(JsonNode document) {
    try {
      return HexFormat.of()
          .formatHex(
              MessageDigest.getInstance("SHA-256")
                  .digest(document.toString().getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java runtime has SHA-256", e);
    }
  }
}

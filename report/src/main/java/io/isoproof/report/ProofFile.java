package io.isoproof.report;

import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A proof and the path of its file, relative to the output directory. */
public record ProofFile(String path, Proof proof) {
  static final String DIRECTORY = "proofs";
  static final String PERMITTED_DIRECTORY = "permitted-proofs";

  private static final Pattern FILE_NAME = Pattern.compile("(.+)-[0-9]+\\.json");

  static List<ProofFile> assignPaths(String directory, Map<AnomalyType, List<Proof>> proofsByType) {
    List<ProofFile> files = new ArrayList<>();
    proofsByType.forEach(
        (type, proofs) -> {
          for (int index = 0; index < proofs.size(); index++) {
            String path = directory + "/" + type + "-" + (index + 1) + ".json";
            files.add(new ProofFile(path, proofs.get(index)));
          }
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

  /** Returns whether {@link #assignPaths} can produce {@code fileName}. */
  static boolean isGeneratedName(String fileName) {
    Matcher matcher = FILE_NAME.matcher(fileName);
    return matcher.matches() && AnomalyType.findByName(matcher.group(1)).isPresent();
  }
}

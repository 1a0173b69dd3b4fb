package io.isoproof.proof.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.proof.Example;
import io.isoproof.proof.InvalidProofException;
import io.isoproof.proof.Proof;
import io.isoproof.proof.explain.ProofExplainer;
import io.isoproof.proof.verify.ProofVerifier;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the seed inputs by default, and fuzzes if the environment variable JAZZER_FUZZ is 1. */
class ProofFuzzTest {
  private static final JsonMapper MAPPER = ProofMapper.createMapper();

  static Stream<byte[]> listSeeds() {
    return Example.listExamples().stream()
        .map(example -> ProofJson.toJsonTree(example.createProof()).toString().getBytes(UTF_8));
  }

  @MethodSource("listSeeds")
  @FuzzTest(maxDuration = "5m")
  void explainsOrRejectsAnyInput(byte[] content) {
    Proof proof;
    try {
      proof = ProofJson.parseProof(repairDigest(content));
      ProofVerifier.verifyProof(proof);
    } catch (InvalidProofException exception) {
      assertThat(exception.getMessage()).isNotBlank();
      return;
    }
    assertThat(ProofExplainer.explainProof(proof).toPlainText()).startsWith(proof.type() + ": ");
    assertThat(ProofDocuments.verifyDocument(ProofJson.toJsonTree(proof))).isEqualTo(proof);
  }

  /** Lets mutated inputs reach the code behind the digest check. */
  private static byte[] repairDigest(byte[] content) {
    try {
      return MAPPER.readTree(content) instanceof ObjectNode document
          ? ProofDocuments.recomputeDigest(document).toString().getBytes(UTF_8)
          : content;
    } catch (IOException _) {
      return content;
    }
  }
}

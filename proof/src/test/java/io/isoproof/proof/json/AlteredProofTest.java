package io.isoproof.proof.json;

import static io.isoproof.proof.json.ProofDocuments.listPointers;
import static io.isoproof.proof.json.ProofDocuments.recomputeDigest;
import static io.isoproof.proof.json.ProofDocuments.replaceNode;
import static io.isoproof.proof.json.ProofDocuments.verifyDocument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.isoproof.proof.Example;
import io.isoproof.proof.InvalidProofException;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class AlteredProofTest {
  @ParameterizedTest
  @MethodSource(Example.SOURCE)
  void rejectsAChangeToAnyValue(Example example) {
    assertThat(alterEachValue(example, ""))
        .isNotEmpty()
        .allSatisfy(
            altered ->
                assertThatThrownBy(() -> verifyDocument(altered))
                    .isInstanceOf(InvalidProofException.class));
  }

  @ParameterizedTest
  @MethodSource(Example.SOURCE)
  void rejectsAChangeToTheClaimEvenWithAMatchingDigest(Example example) {
    assertThat(
            Stream.of("/claim", "/commitWitnesses")
                .flatMap(parent -> alterEachValue(example, parent)))
        .isNotEmpty()
        .allSatisfy(
            altered ->
                assertThatThrownBy(() -> verifyDocument(recomputeDigest(altered)))
                    .isInstanceOf(InvalidProofException.class)
                    .hasMessageNotContaining("digest"));
  }

  private static Stream<ObjectNode> alterEachValue(Example example, String parent) {
    ObjectNode document = ProofJson.toJsonTree(example.createProof());
    return listPointers(document, JsonPointer.compile(parent)).stream()
        .flatMap(
            pointer ->
                listAlternatives(document.at(pointer))
                    .map(value -> replaceNode(document, pointer, value)));
  }

  private static Stream<JsonNode> listAlternatives(JsonNode value) {
    if (value.isNumber()) {
      return Stream.of(new LongNode(value.longValue() + 1), new LongNode(value.longValue() - 1));
    }
    if (value.isBoolean()) {
      return Stream.of(BooleanNode.valueOf(!value.booleanValue()));
    }
    return Stream.of("1", "2", "7", "8", "ww", "snapshot-ww", "wr", "rw", "process", "realtime")
        .<JsonNode>map(TextNode::new)
        .filter(other -> !other.equals(value));
  }
}

package io.isoproof.proof.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.proof.Proof;
import io.isoproof.proof.verify.ProofVerifier;
import java.util.ArrayList;
import java.util.List;

/** Edits and verifies proofs as JSON trees. */
final class ProofDocuments {
  private ProofDocuments() {}

  /** Returns the pointers to every node below {@code parent}. */
  static List<JsonPointer> listPointers(JsonNode document, JsonPointer parent) {
    JsonNode node = document.at(parent);
    List<JsonPointer> pointers = new ArrayList<>();
    node.fieldNames().forEachRemaining(name -> pointers.add(parent.appendProperty(name)));
    for (int index = 0; node.isArray() && index < node.size(); index++) {
      pointers.add(parent.appendIndex(index));
    }
    List.copyOf(pointers).forEach(child -> pointers.addAll(listPointers(document, child)));
    return pointers;
  }

  static ObjectNode replaceNode(ObjectNode document, JsonPointer pointer, JsonNode replacement) {
    ObjectNode copy = document.deepCopy();
    if (copy.at(pointer.head()) instanceof ArrayNode array) {
      array.set(pointer.last().getMatchingIndex(), replacement);
    } else {
      copy.withObject(pointer.head()).set(pointer.last().getMatchingProperty(), replacement);
    }
    return copy;
  }

  static ObjectNode recomputeDigest(ObjectNode document) {
    document.remove("digest");
    return document.put("digest", ProofJson.computeDigest(document));
  }

  static Proof verifyDocument(ObjectNode document) {
    Proof proof = ProofJson.parseProof(document.toString().getBytes(UTF_8));
    ProofVerifier.verifyProof(proof);
    return proof;
  }
}

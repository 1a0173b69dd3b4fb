package io.isoproof.proof.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.management.ThreadMXBean;
import io.isoproof.history.ClockEvidence;
import io.isoproof.history.ClockSample;
import io.isoproof.proof.ClockWitness;
import io.isoproof.proof.Example;
import io.isoproof.proof.InvalidProofException;
import io.isoproof.proof.Proof;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ProofJsonTest {
  private static final Proof PROOF = Example.listExamples().getFirst().createProof();
  private static final ObjectNode DOCUMENT = ProofJson.toJsonTree(PROOF);

  @TempDir private Path directory;

  @ParameterizedTest
  @MethodSource(Example.SOURCE)
  void readsWhatItWrote(Example example) throws IOException {
    assertRoundTrip(example.createProof());
  }

  @Test
  void readsLongArraysThatItWrote() throws IOException {
    assertRoundTrip(Example.createLongCycle(300));
  }

  @Test
  void preservesEveryKindOfClockEvidence() throws IOException {
    List<ClockWitness> witnesses =
        List.of(
            new ClockWitness(0, 1, new ClockEvidence.SkewBound(Long.MAX_VALUE)),
            new ClockWitness(
                1, 2, new ClockEvidence.MessageChain(List.of(new ClockSample(1, 2, 3, 4, 5, 6)))));

    assertRoundTrip(new Proof(PROOF.type(), PROOF.claim(), List.of(), List.of(), witnesses));
  }

  @Test
  void preservesTheShapesAndOmitsThemIfUnknown() throws IOException {
    assertRoundTrip(PROOF.withShapes(List.of("hot", "random")));
    assertThat(DOCUMENT.has("shapes")).isFalse();
  }

  @Test
  void acceptsTheExampleInTheSpecification() throws IOException {
    String page =
        Files.readString(
            Path.of(System.getProperty("isoproof.home"), "docs/internals/proof-format.md"));

    Proof proof = ProofJson.parseProof(page.split("```(json)?", -1)[3].getBytes(UTF_8));

    assertThat(Example.listExamples()).map(Example::createProof).contains(proof);
  }

  @Test
  void computesTheDigestOfTheSpecifiedCanonicalForm() {
    ObjectNode document = DOCUMENT.objectNode().put("b", "\u001f\n\"\\/\u007fé😀").put("a", -1);

    // Computed with the Python expression in docs/internals/proof-format.md.
    assertThat(ProofJson.computeDigest(document))
        .isEqualTo("47e4a7362dd7c1e8e59a38e004b1ff4bd7f8a23c580b73765822543513b6b142");
  }

  @Test
  void ignoresByteOrderMarkLineEndsAndBlankLines() {
    String text = "\uFEFF\r\n" + DOCUMENT.toPrettyString().replace("\n", "\r\n\r\n") + "\r\n";

    assertThat(ProofJson.parseProof(text.getBytes(UTF_8))).isEqualTo(PROOF);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      ''                                      | not a proof
      [1]                                     | not a proof
      {"format":                              | line 1
      {"format":"isoproof-proof","version":2} | unsupported version 2
      {"format":"isoproof-proof","version":1} | digest does not match
      {"type":1,"type":2}                     | Duplicate field 'type'
      {} {}                                   | Trailing token
      """)
  void namesTheCauseOfAMalformedFile(String text, String expectedMessage) {
    assertRejected(() -> ProofJson.parseProof(text.getBytes(UTF_8)), expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "rank":0,            | ''
      "rank":0             | "rank":null
      "rank":0             | "rank":0.0
      "rank":0             | "rank":"0"
      "rank":0             | "rank":0,"extra":0
      "process":10         | "process":null
      "process":10         | "process":10.0
      "process":10         | "process":[10]
      "process":10         | "process":9223372036854775808
      "key":"7"            | "key":7
      "outcome":"ok"       | "outcome":0
      "elements":["2"]     | "elements":["2",null]
      "commitWitnesses":[] | "commitWitnesses":null
      """)
  void appliesNoDefaultsOrCoercions(String original, String replacement) throws IOException {
    ObjectNode document =
        (ObjectNode)
            ProofMapper.createMapper().readTree(DOCUMENT.toString().replace(original, replacement));

    assertRejected(
        () -> ProofDocuments.verifyDocument(ProofDocuments.recomputeDigest(document)),
        "malformed proof");
  }

  @ParameterizedTest
  @MethodSource(Example.SOURCE)
  void rejectsAnArrayOfKindAndFieldsInPlaceOfAnObject(Example example) {
    ObjectNode document = ProofJson.toJsonTree(example.createProof());

    for (JsonPointer pointer : ProofDocuments.listPointers(document, JsonPointer.empty())) {
      if (document.at(pointer) instanceof ObjectNode object && object.has("kind")) {
        JsonNode array =
            document.arrayNode().add(object.get("kind")).add(object.deepCopy().without("kind"));
        ObjectNode edited = ProofDocuments.replaceNode(document, pointer, array);

        assertRejected(
            () -> ProofDocuments.verifyDocument(ProofDocuments.recomputeDigest(edited)),
            "malformed proof");
      }
    }
  }

  @Test
  void refusesAnOversizedFileWithoutReadingIt() throws IOException {
    Path file = directory.resolve("large.json");
    try (RandomAccessFile sparseFile = new RandomAccessFile(file.toFile(), "rw")) {
      sparseFile.setLength(ProofJson.MAX_FILE_BYTES + 1L);
    }

    assertRefusedInLittleMemory(() -> ProofJson.readProof(file), "limit of 536870912 bytes");
  }

  @Test
  void refusesTooManyTokensOrLevelsWithoutBuildingATree() {
    byte[] manyTokens = ("[" + "{},".repeat(24_000_000) + "{}]").getBytes(UTF_8);
    byte[] manyLevels = "[".repeat(1_000_000).getBytes(UTF_8);

    assertRefusedInLittleMemory(() -> ProofJson.parseProof(manyTokens), "Token count");
    assertRefusedInLittleMemory(() -> ProofJson.parseProof(manyLevels), "nesting depth");
  }

  private void assertRoundTrip(Proof proof) throws IOException {
    Path file = directory.resolve("proof.json");
    ProofJson.writeProof(proof, file);
    assertThat(ProofJson.readProof(file)).isEqualTo(proof);
  }

  private static void assertRefusedInLittleMemory(ThrowingCallable action, String expectedMessage) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatedBefore = threads.getCurrentThreadAllocatedBytes();
    assertRejected(action, expectedMessage);
    assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBefore).isLessThan(32 << 20);
  }

  private static void assertRejected(ThrowingCallable action, String expectedMessage) {
    assertThatExceptionOfType(InvalidProofException.class)
        .isThrownBy(action)
        .withMessageContaining(expectedMessage);
  }
}

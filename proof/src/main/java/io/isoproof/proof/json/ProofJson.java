package io.isoproof.proof.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.proof.InvalidProofException;
import io.isoproof.proof.Proof;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Reads and writes proof files. A file carries a digest of its content, because the logical rules
 * cannot notice a change to a value that the claim does not use.
 */
public final class ProofJson {
  public static final int MAX_FILE_BYTES = 512 << 20;

  private static final String FORMAT = "isoproof-proof";
  private static final int VERSION = 1;
  private static final JsonMapper MAPPER = ProofMapper.createMapper();

  private static final ObjectMapper TREE_MAPPER = LazyListSerializer.createMapper();

  private ProofJson() {}

  /**
   * Returns the content of the file for {@code proof}, which can also be embedded in other JSON.
   * Its long arrays can be written but not inspected.
   */
  public static ObjectNode toJsonTree(Proof proof) {
    ObjectNode document = MAPPER.createObjectNode().put("format", FORMAT).put("version", VERSION);
    document.setAll(TREE_MAPPER.<ObjectNode>valueToTree(proof));
    return document.put("digest", computeDigest(document));
  }

  public static void writeProof(Proof proof, Path file) throws IOException {
    JsonDocuments.writeContent(
        JsonDocuments.indentDocument(toJsonTree(proof)), Files.newOutputStream(file));
  }

  /** Reads {@code file} as {@link #parseProof} does. */
  public static Proof readProof(Path file) throws IOException {
    checkSize(Files.size(file));
    try (InputStream input = Files.newInputStream(file)) {
      return parseProof(input.readNBytes(MAX_FILE_BYTES + 1));
    }
  }

  /**
   * Returns the proof in {@code content}, without verifying its claim.
   *
   * @throws InvalidProofException if the content is malformed, exceeds a limit or has a wrong
   *     digest
   */
  public static Proof parseProof(byte[] content) {
    checkSize(content.length);
    try {
      // This pass enforces the limits before any memory is spent on a tree.
      try (JsonParser parser = MAPPER.createParser(content)) {
        parser.nextToken();
        parser.skipChildren();
      }
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(content)).toString();
      return bindDocument(MAPPER.readTree(text.startsWith("\uFEFF") ? text.substring(1) : text));
    } catch (IOException exception) {
      throw new InvalidProofException(
          "malformed proof: " + describeException(exception), exception);
    }
  }

  static String computeDigest(JsonNode content) {
    try {
      return JsonDocuments.computeDigest(
          output ->
              MAPPER
                  .writer()
                  .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
                  .writeValue(output, content));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static Proof bindDocument(JsonNode root) throws JsonProcessingException {
    if (!(root instanceof ObjectNode document) || !FORMAT.equals(root.path("format").textValue())) {
      throw new InvalidProofException(
          "not a proof: expected a JSON object whose format is " + FORMAT);
    }
    if (!document.path("version").equals(IntNode.valueOf(VERSION))) {
      throw new InvalidProofException(
          "unsupported version " + document.get("version") + "; expected " + VERSION);
    }
    JsonNode digest = document.remove("digest");
    if (digest == null || !computeDigest(document).equals(digest.textValue())) {
      throw new InvalidProofException(
          "the digest does not match: the proof changed after it was written");
    }
    document.remove(List.of("format", "version"));
    ObjectNode defaults = MAPPER.createObjectNode();
    defaults.putArray("shapes");
    Proof proof = MAPPER.treeToValue(defaults.setAll(document), Proof.class);
    requireSameContent(document, proof);
    return proof;
  }

  /**
   * Jackson binds more than the format allows, such as a name in another case, or an array of a
   * kind and its fields. So {@code proof} must give {@code document} again.
   */
  private static void requireSameContent(ObjectNode document, Proof proof) {
    if (document.get("claim") instanceof ObjectNode claim
        && claim.get("conflictingReads") instanceof ArrayNode reads
        && reads.isEmpty()) {
      claim.remove("conflictingReads");
    }
    ObjectNode expected = TREE_MAPPER.valueToTree(proof);
    for (Map.Entry<String, JsonNode> field : document.properties()) {
      if (!computeDigest(field.getValue()).equals(computeDigest(expected.path(field.getKey())))) {
        throw new InvalidProofException(
            "malformed proof: field "
                + field.getKey()
                + " has a value that the format does not allow");
      }
    }
  }

  private static void checkSize(long byteCount) {
    if (byteCount > MAX_FILE_BYTES) {
      throw new InvalidProofException("the file exceeds the limit of " + MAX_FILE_BYTES + " bytes");
    }
  }

  private static String describeException(IOException exception) {
    if (exception instanceof JsonProcessingException jsonException) {
      JsonLocation location = jsonException.getLocation();
      boolean hasLine = location != null && location.getLineNr() > 0;
      return (hasLine ? "line " + location.getLineNr() + ": " : "")
          + jsonException.getOriginalMessage();
    }
    return exception.toString();
  }
}

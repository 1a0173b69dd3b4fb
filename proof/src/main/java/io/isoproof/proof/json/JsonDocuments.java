package io.isoproof.proof.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Writes and hashes documents that contain proofs, whose text may not fit in the heap. */
public final class JsonDocuments {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().disable(StreamWriteFeature.AUTO_CLOSE_TARGET).build();

  /** Text that is produced as it is written. */
  public interface Content {
    void writeTo(Writer output) throws IOException;
  }

  private JsonDocuments() {}

  /** Returns {@code document} with indentation and a final line feed. */
  public static Content indentDocument(JsonNode document) {
    return output -> {
      MAPPER.writerWithDefaultPrettyPrinter().writeValue(output, document);
      output.write('\n');
    };
  }

  /** Writes {@code content} in UTF-8, and closes {@code output}. */
  public static void writeContent(Content content, OutputStream output) throws IOException {
    try (Writer writer = new OutputStreamWriter(output, UTF_8)) {
      content.writeTo(writer);
    }
  }

  /** Returns the SHA-256 of {@code content} in UTF-8, in hexadecimal. */
  public static String computeDigest(Content content) throws IOException {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      writeContent(content, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("every Java runtime has SHA-256", exception);
    }
  }
}

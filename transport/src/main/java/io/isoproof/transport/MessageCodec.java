package io.isoproof.transport;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.transport.RequestFailedException.Reason;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a request as {@code {"SimpleClassName": {...}}}. Only the registered types are ever
 * instantiated. Immutable after construction.
 */
final class MessageCodec {
  private record Failure(Reason reason, String message) {}

  private final Map<String, Class<?>> requestTypesByName = new HashMap<>();

  MessageCodec(List<Class<?>> requestTypes) {
    requestTypes.forEach(this::registerType);
  }

  private void registerType(Class<?> type) {
    if (type.isSealed()) {
      List.of(type.getPermittedSubclasses()).forEach(this::registerType);
      return;
    }
    Class<?> previous = requestTypesByName.put(type.getSimpleName(), type);
    if (previous != null && previous != type) {
      throw new IllegalArgumentException(type + " has the same simple name as " + previous);
    }
  }

  static byte[] encodeRequest(Request<?> request) throws IOException {
    // As a plain map value, a request would lose the type property that @JsonTypeInfo adds.
    JsonNode body = Json.MAPPER.valueToTree(request);
    return Json.MAPPER.writeValueAsBytes(Map.of(request.getClass().getSimpleName(), body));
  }

  Request<?> decodeRequest(byte[] json) throws IOException {
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      parser.nextToken();
      String typeName = parser.nextFieldName();
      Class<?> type = requestTypesByName.get(typeName);
      parser.nextToken();
      if (type != null && parser.readValueAs(type) instanceof Request<?> request) {
        return request;
      }
      throw new IOException("Request type " + typeName + " is not served by this endpoint");
    }
  }

  static byte[] encodeFailure(Exception error) {
    // The message of a FileSystemException is often just a path.
    String message =
        error.getMessage() == null || error instanceof FileSystemException
            ? error.toString()
            : error.getMessage();
    Reason reason =
        error instanceof RequestFailedException refusal ? refusal.getReason() : Reason.FAILED;
    return Json.MAPPER
        .valueToTree(new Failure(reason, message))
        .toString()
        .getBytes(StandardCharsets.UTF_8);
  }

  static IOException decodeFailure(byte[] json) {
    try {
      Failure failure = Json.MAPPER.readValue(json, Failure.class);
      return new RequestFailedException(failure.reason(), failure.message());
    } catch (IOException e) {
      return e;
    }
  }

  /** A byte array is sent as it is, and any other reply as JSON. */
  static byte[] encodeReply(@Nullable Object reply) throws IOException {
    return reply instanceof byte[] bytes ? bytes : Json.MAPPER.writeValueAsBytes(reply);
  }

  @SuppressWarnings("unchecked") // R is byte[] where the cast applies.
  static <R> R decodeReply(Request<R> request, byte[] body) throws IOException {
    JavaType requestType = Json.MAPPER.constructType(request.getClass());
    JavaType replyType = requestType.findTypeParameters(Request.class)[0];
    return replyType.hasRawClass(byte[].class) ? (R) body : Json.MAPPER.readValue(body, replyType);
  }
}

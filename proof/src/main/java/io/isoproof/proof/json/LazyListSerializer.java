package io.isoproof.proof.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.util.List;

/**
 * Puts a long list into a JSON tree as one node, which converts an element at a time whenever the
 * tree is written. A full tree takes several times the heap of its proof.
 */
final class LazyListSerializer extends JsonSerializer<List<?>> {
  private static final int MAX_EAGER_SIZE = 64;

  private final ObjectMapper mapper = ProofMapper.createMapper();

  private LazyListSerializer() {}

  /** Returns a mapper of proofs that serves only for {@link ObjectMapper#valueToTree}. */
  static ObjectMapper createMapper() {
    LazyListSerializer serializer = new LazyListSerializer();
    return serializer.mapper.registerModule(new SimpleModule().addSerializer(serializer));
  }

  @Override
  @SuppressWarnings("unchecked")
  public Class<List<?>> handledType() {
    return (Class<List<?>>) (Class<?>) List.class;
  }

  @Override
  public boolean isEmpty(SerializerProvider provider, List<?> list) {
    return list.isEmpty();
  }

  @Override
  public void serialize(List<?> list, JsonGenerator output, SerializerProvider provider)
      throws IOException {
    if (list.size() > MAX_EAGER_SIZE) {
      output.writeEmbeddedObject(new LazyList(list, mapper));
      return;
    }
    output.writeStartArray();
    for (Object element : list) {
      provider.defaultSerializeValue(element, output);
    }
    output.writeEndArray();
  }

  private record LazyList(List<?> elements, ObjectMapper mapper) implements JsonSerializable {
    @Override
    public void serialize(JsonGenerator output, SerializerProvider provider) throws IOException {
      output.writeStartArray();
      for (Object element : elements) {
        if (element instanceof String text) {
          output.writeString(text);
        } else {
          mapper.<JsonNode>valueToTree(element).serialize(output, provider);
        }
      }
      output.writeEndArray();
    }

    @Override
    public void serializeWithType(
        JsonGenerator output, SerializerProvider provider, TypeSerializer typeSerializer)
        throws IOException {
      serialize(output, provider);
    }
  }
}

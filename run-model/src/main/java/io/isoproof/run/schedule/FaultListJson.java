package io.isoproof.run.schedule;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import io.isoproof.transport.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The JSON array of a test's fixed faults. An element is a fault, or a Base64 string with a gzipped
 * array of {@link #CHUNK_FAULT_COUNT} faults. A replay has every fault of a run in its
 * configuration, which must fit one request, one control record and an agent's heap.
 */
final class FaultListJson {
  private static final int CHUNK_FAULT_COUNT = 1_000;

  private FaultListJson() {}

  static final class Serializer extends JsonSerializer<List<ScheduledFault>> {
    @Override
    public void serialize(
        List<ScheduledFault> faults, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      generator.writeStartArray();
      int index = 0;
      for (; index + CHUNK_FAULT_COUNT <= faults.size(); index += CHUNK_FAULT_COUNT) {
        ByteArrayOutputStream chunk = new ByteArrayOutputStream();
        try (GZIPOutputStream output = new GZIPOutputStream(chunk)) {
          output.write(
              Json.MAPPER.writeValueAsBytes(faults.subList(index, index + CHUNK_FAULT_COUNT)));
        }
        generator.writeBinary(chunk.toByteArray());
      }
      for (ScheduledFault fault : faults.subList(index, faults.size())) {
        provider.defaultSerializeValue(fault, generator);
      }
      generator.writeEndArray();
    }
  }

  static final class Deserializer extends JsonDeserializer<List<ScheduledFault>> {
    @Override
    public List<ScheduledFault> deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (!parser.isExpectedStartArrayToken()) {
        return context.reportInputMismatch(this, "Expected an array of faults");
      }
      List<ScheduledFault> faults = new ArrayList<>();
      Map<String, String> internedNames = new HashMap<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        if (parser.hasToken(JsonToken.START_OBJECT)) {
          faults.add(context.readValue(parser, ScheduledFault.class));
          continue;
        }
        try (var input = new GZIPInputStream(new ByteArrayInputStream(parser.getBinaryValue()))) {
          for (ScheduledFault fault : Json.MAPPER.readValue(input, ScheduledFault[].class)) {
            faults.add(internTargets(fault, internedNames));
          }
        }
      }
      return faults;
    }

    private static ScheduledFault internTargets(
        ScheduledFault fault, Map<String, String> internedNames) {
      FaultSpecification specification = fault.specification();
      return new ScheduledFault(
          fault.startMillis(),
          fault.durationMillis(),
          specification.withTargets(
              specification.selector(),
              List.copyOf(
                  specification.targets().stream()
                      .map(name -> internedNames.computeIfAbsent(name, _ -> name))
                      .toList())),
          fault.skippable());
    }
  }
}

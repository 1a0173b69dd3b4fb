package io.isoproof.report;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.api.FaultEffect;
import io.isoproof.checker.CountUnit;
import io.isoproof.checker.Verdict;
import io.isoproof.run.incident.Incident;
import io.isoproof.run.incident.KnownAnomalyResult;
import io.isoproof.run.outcome.FindingKind;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.Keywords;
import java.io.IOException;
import java.util.function.Function;

/** The spelling of verdicts, outcomes, units and effects in results.json. */
final class ResultsKeywords {
  private ResultsKeywords() {}

  static SimpleModule createModule() {
    SimpleModule module = new SimpleModule();
    addEnum(module, Verdict.class, ResultsKeywords::encodeVerdict);
    addEnum(module, Kind.class, Keywords::formatKeyword);
    addEnum(module, CountUnit.class, Keywords::formatKeyword);
    addEnum(module, FaultEffect.class, Keywords::formatKeyword);
    addEnum(module, Incident.WriteTiming.class, Keywords::formatKeyword);
    addEnum(module, Incident.Kind.class, Keywords::formatKeyword);
    addEnum(module, FindingKind.class, Keywords::formatKeyword);
    addEnum(module, KnownAnomalyResult.Status.class, Keywords::formatKeyword);
    return module;
  }

  /** Gives the results of the first release, which have only a verdict, their outcome. */
  static void addMissingOutcome(ObjectNode root) {
    if (!root.hasNonNull("outcome")) {
      JsonNode verdict = root.path("valid?");
      Kind kind =
          !verdict.isBoolean() ? Kind.UNKNOWN : verdict.booleanValue() ? Kind.VALID : Kind.INVALID;
      root.put("outcome", Keywords.formatKeyword(kind)).put("exit-code", kind.getExitCode());
    }
  }

  /** Returns the value that elle-cli has for {@code verdict}. */
  private static Object encodeVerdict(Verdict verdict) {
    return verdict == Verdict.UNKNOWN ? "unknown" : verdict == Verdict.VALID;
  }

  private static <T extends Enum<T>> void addEnum(
      SimpleModule module, Class<T> type, Function<T, Object> encoder) {
    module.addSerializer(
        type,
        new JsonSerializer<T>() {
          @Override
          public void serialize(T value, JsonGenerator generator, SerializerProvider provider)
              throws IOException {
            provider.defaultSerializeValue(encoder.apply(value), generator);
          }
        });
    module.addDeserializer(
        type,
        new JsonDeserializer<T>() {
          @Override
          public T deserialize(JsonParser parser, DeserializationContext context)
              throws IOException {
            for (T value : type.getEnumConstants()) {
              if (encoder.apply(value).toString().equals(parser.getText())) {
                return value;
              }
            }
            throw new JsonParseException(
                parser, parser.currentName() + " has the unknown value " + parser.getText());
          }
        });
  }
}

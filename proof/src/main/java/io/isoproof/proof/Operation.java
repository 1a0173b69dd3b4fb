package io.isoproof.proof;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A micro-operation whose key and elements are display names, so that it needs no dictionary. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Operation.Append.class, name = "append"),
  @JsonSubTypes.Type(value = Operation.Read.class, name = "read")
})
public sealed interface Operation {
  String key();

  /** Appends {@code element} to the list at {@code key}. */
  record Append(String key, String element) implements Operation {}

  /** Reads the list at {@code key}; {@code elements} is null if the read has no result. */
  record Read(String key, @JsonSetter(nulls = Nulls.SET) @Nullable List<String> elements)
      implements Operation {}
}

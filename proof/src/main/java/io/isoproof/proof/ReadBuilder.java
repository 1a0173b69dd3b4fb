package io.isoproof.proof;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.isoproof.history.QueryKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lets JSON omit the query of an {@link Operation.Read}. The parsing thread owns it. */
final class ReadBuilder {
  private final String key;
  private final @Nullable List<String> elements;
  private QueryKind query = QueryKind.NONE;

  @JsonCreator
  ReadBuilder(
      @JsonProperty("key") String key,
      @JsonProperty("elements") @JsonSetter(nulls = Nulls.SET) @Nullable List<String> elements) {
    this.key = key;
    this.elements = elements;
  }

  ReadBuilder withQuery(QueryKind kind) {
    query = kind;
    return this;
  }

  Operation.Read build() {
    return new Operation.Read(key, elements, query);
  }
}

package io.isoproof.proof;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.isoproof.history.QueryKind;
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

  /**
   * Reads the list at {@code key}.
   *
   * @param elements null if the read has no result
   * @param query null for a read by key
   */
  @JsonDeserialize(builder = ReadBuilder.class)
  record Read(
      String key,
      @Nullable List<String> elements,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable QueryKind query)
      implements Operation {
    public Read {
      query = query == QueryKind.NONE ? null : query;
    }

    public Read(String key, @Nullable List<String> elements) {
      this(key, elements, null);
    }

    /** Returns whether a query returned no row for the key. */
    public boolean hasMissingRow() {
      return query != null && elements != null && elements.isEmpty();
    }
  }
}

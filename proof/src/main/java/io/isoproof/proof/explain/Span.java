package io.isoproof.proof.explain;

/** A run of unescaped text with one meaning, which a renderer maps to a style. */
public record Span(Kind kind, String text) {
  /** The meanings of a span. */
  public enum Kind {
    TEXT,
    /** The label of a transaction, such as {@code T1}. */
    TRANSACTION,
    KEY,
    /** List elements and punctuation that are context only. */
    VALUE,
    /** An element that witnesses the anomaly, to be highlighted. */
    WITNESS
  }
}

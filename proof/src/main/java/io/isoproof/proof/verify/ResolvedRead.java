package io.isoproof.proof.verify;

import static io.isoproof.proof.verify.Requirements.requireThat;

import io.isoproof.proof.Operation;
import io.isoproof.proof.ProofTransaction;
import java.util.List;

/** The read at {@code index} of a transaction whose outcome is ok, with its result. */
record ResolvedRead(ProofTransaction reader, int index, String key, List<String> elements) {
  ResolvedRead requireKey(String expectedKey) {
    requireThat(key.equals(expectedKey), "%s is of key %s, not %s", this, key, expectedKey);
    return this;
  }

  boolean hasMissingRow() {
    return ((Operation.Read) reader.operations().get(index)).hasMissingRow();
  }

  ResolvedRead requireMissingRow(boolean isExpected) {
    requireThat(
        hasMissingRow() == isExpected, "%s is %s missing row", this, isExpected ? "no" : "a");
    return this;
  }

  /** Returns the first index of {@code element}, which must be present. */
  int requirePresent(String element) {
    int elementIndex = elements.indexOf(element);
    requireThat(elementIndex >= 0, "%s does not contain element %s", this, element);
    return elementIndex;
  }

  void requireAbsent(String element) {
    requireThat(!elements.contains(element), "%s contains element %s", this, element);
  }

  /** Requires that {@code element} is present, and that {@code other} follows it or is absent. */
  void requireBefore(String element, String other) {
    requireThat(
        !elements.subList(0, requirePresent(element) + 1).contains(other),
        "%s does not order element %s before %s",
        this,
        element,
        other);
  }

  boolean isPrefixOf(ResolvedRead other) {
    return elements.size() <= other.elements.size()
        && elements.equals(other.elements.subList(0, elements.size()));
  }

  List<String> listEarlierAppends() {
    return reader.listAppends(key, 0, index);
  }

  List<String> listLaterAppends() {
    return reader.listAppends(key, index, reader.operations().size());
  }

  @Override
  public String toString() {
    return "read " + index + " of transaction " + reader.rank();
  }
}

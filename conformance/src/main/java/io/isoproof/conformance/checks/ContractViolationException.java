package io.isoproof.conformance.checks;

/** A plugin's defect. The message gives the evidence and the remedy. */
final class ContractViolationException extends Exception {
  ContractViolationException(String message) {
    super(message);
  }
}

package io.isoproof.conformance.checks;

import java.util.concurrent.Callable;

/**
 * The result of one check.
 *
 * @param detail the evidence, and the remedy unless the check passed
 */
public record ConformanceResult(String checkName, Status status, String detail) {
  /** Whether the plugin keeps the checked part of its contract. */
  public enum Status {
    PASS,
    /** The faults took effect, but never led to the case that the check examines. */
    SKIP,
    /** The check could not produce the situation that it tests. */
    UNKNOWN,
    FAIL
  }

  /** Runs {@code check}, which returns its evidence. Any exception fails it. */
  static ConformanceResult evaluateCheck(String checkName, Callable<String> check) {
    try {
      return new ConformanceResult(checkName, Status.PASS, check.call());
    } catch (ContractViolationException e) {
      return new ConformanceResult(checkName, Status.FAIL, String.valueOf(e.getMessage()));
    } catch (Exception | LinkageError e) {
      return new ConformanceResult(checkName, Status.FAIL, "the plugin threw " + e);
    }
  }
}

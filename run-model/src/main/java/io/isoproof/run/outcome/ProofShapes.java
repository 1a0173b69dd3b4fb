package io.isoproof.run.outcome;

import io.isoproof.proof.Operation;
import io.isoproof.proof.Proof;
import io.isoproof.run.config.TestConfiguration;
import java.util.regex.Pattern;

/** Finds the workload's shapes of an anomaly by the keys of its transactions. */
public final class ProofShapes {
  private static final Pattern WORKLOAD_KEY = Pattern.compile("[0-9]{1,18}");

  private ProofShapes() {}

  /** Returns {@code proof} with the names of its shapes. The keys of older histories have none. */
  public static Proof addShapes(Proof proof, TestConfiguration configuration) {
    return proof.withShapes(
        proof.transactions().stream()
            .flatMap(transaction -> transaction.operations().stream().limit(1))
            .map(Operation::key)
            .filter(key -> WORKLOAD_KEY.matcher(key).matches())
            .map(Long::parseLong)
            .flatMap(key -> configuration.workload().options().findShapeName(key).stream())
            .distinct()
            .toList());
  }
}

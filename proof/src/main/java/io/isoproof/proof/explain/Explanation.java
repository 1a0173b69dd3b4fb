package io.isoproof.proof.explain;

import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ProofTransaction;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A proof in sentences.
 *
 * @param transactions in the proof's order
 * @param steps for a cycle, one step for each edge in order, followed by those for commit witnesses
 * @param isComplete false if a cycle is so long that its last edges and their transactions are
 *     omitted
 */
public record Explanation(
    AnomalyType type,
    List<LabelledTransaction> transactions,
    List<Step> steps,
    Sentence conclusion,
    boolean isComplete) {

  /** A transaction with its label, such as {@code T1}, and its abbreviated micro-operations. */
  public record LabelledTransaction(
      String label, ProofTransaction transaction, List<Sentence> operations) {}

  /** One fact of the argument; {@code arrow} is null unless the fact is an edge of the cycle. */
  public record Step(@Nullable Arrow arrow, Sentence sentence) {}

  /** An edge between two labels; {@code kind} is ww, wr, rw, process or realtime. */
  public record Arrow(String fromLabel, String toLabel, String kind) {}

  /** Returns the explanation as lines for a terminal, each ending with a line feed. */
  public String toPlainText() {
    StringBuilder text = new StringBuilder(type + ": " + type.getDescription() + "\n");
    for (LabelledTransaction labelled : transactions) {
      ProofTransaction transaction = labelled.transaction();
      appendLine(
          text,
          Sentence.fromTemplate(
              "{} (ID {}, process {}{}, {}): {}",
              labelled.label(),
              transaction.id(),
              transaction.process(),
              transaction.node() == null ? "" : ", node " + transaction.node(),
              transaction.outcome().name().toLowerCase(Locale.ROOT),
              Sentence.joinAll("; ", labelled.operations())));
    }
    steps.forEach(step -> appendLine(text, Sentence.fromTemplate("- {}", step.sentence())));
    appendLine(text, conclusion);
    return text.toString();
  }

  private static void appendLine(StringBuilder text, Sentence sentence) {
    text.append("  ").append(sentence.toPlainText()).append('\n');
  }
}

package io.isoproof.proof.explain;

import static io.isoproof.proof.explain.ProofFormatter.formatWitness;
import static io.isoproof.proof.explain.Sentence.fromTemplate;

import io.isoproof.history.ClockEvidence;
import io.isoproof.history.ClockSample;
import io.isoproof.proof.ClockWitness;
import io.isoproof.proof.Edge;
import io.isoproof.proof.ReadReference;
import io.isoproof.proof.explain.Explanation.Arrow;
import io.isoproof.proof.explain.Explanation.Step;
import java.math.BigDecimal;
import java.util.List;

/** Explains why one transaction precedes another. */
final class EdgeExplainer {
  private final ProofFormatter formatter;
  private final List<ClockWitness> clockWitnesses;

  EdgeExplainer(ProofFormatter formatter, List<ClockWitness> clockWitnesses) {
    this.formatter = formatter;
    this.clockWitnesses = clockWitnesses;
  }

  Step explainEdge(Edge edge) {
    Span from = formatter.formatLabel(edge.from());
    Span to = formatter.formatLabel(edge.to());
    return new Step(
        new Arrow(from.text(), to.text(), getKindName(edge)),
        fromTemplate("{} precedes {}: {}.", from, to, explainReason(edge)));
  }

  Sentence explainClockWitness(ClockWitness witness) {
    String reason =
        switch (witness.evidence()) {
          case ClockEvidence.LineOrder _ -> "by the order of events in the history";
          case ClockEvidence.SkewBound(long boundNanos) ->
              "by more than the clock-skew bound of " + formatDecimal(boundNanos, 6) + " ms";
          case ClockEvidence.MessageChain(List<ClockSample> samples) when samples.size() == 2 ->
              "by at least "
                  + formatDecimal(samples.getLast().reading() - samples.getFirst().reading(), 3)
                  + " ms on the clock of recorder "
                  + samples.getFirst().recorder();
          case ClockEvidence.MessageChain(List<ClockSample> samples) ->
              "as a chain of " + samples.size() + " recorder round trips shows";
        };
    return fromTemplate(
        "{} ended before {} started, {}",
        formatter.formatLabel(witness.from()),
        formatter.formatLabel(witness.to()),
        reason);
  }

  private Sentence explainReason(Edge edge) {
    return switch (edge) {
      case Edge.Predicate _ -> explainReason(edge.toItemEdge());
      case Edge.WriteWrite(
              long from,
              long to,
              String key,
              String fromElement,
              String toElement,
              ReadReference witness) ->
          fromTemplate(
              "{}, {}, and {}, with {} {} {}",
              formatter.citeAppend(from, key, fromElement),
              formatter.citeAppend(to, key, toElement),
              formatter.citeRead(witness, fromElement, toElement),
              formatWitness(fromElement),
              formatter.getElements(witness).contains(toElement) ? "before" : "but not yet",
              formatWitness(toElement));
      case Edge.SnapshotWriteWrite(
              long from,
              long to,
              String key,
              String fromElement,
              String toElement,
              int operation) ->
          fromTemplate(
              "{}; {} too, and of two writers of a key the later one must see the earlier one's append",
              explainReason(new Edge.ReadWrite(from, to, key, toElement, operation)),
              formatter.citeAppend(from, key, fromElement));
      case Edge.WriteRead(long from, long to, String key, String element, int operation) ->
          fromTemplate(
              "{}, and {}",
              formatter.citeAppend(from, key, element),
              formatter.citeRead(new ReadReference(to, operation), element));
      case Edge.ReadWrite(long from, long to, String key, String element, int operation) ->
          fromTemplate(
              "{}, so it did not see that {}",
              formatter.citeRead(new ReadReference(from, operation)),
              formatter.citeAppend(to, key, element));
      case Edge.ProcessOrder(long from, _) ->
          fromTemplate(
              "process {} ran both, in this order", formatter.getTransaction(from).process());
      case Edge.RealtimeOrder(long from, _) ->
          explainClockWitness(
              clockWitnesses.stream()
                  .filter(witness -> witness.from() == from)
                  .findFirst()
                  .orElseThrow());
    };
  }

  private static String getKindName(Edge edge) {
    return switch (edge) {
      case Edge.WriteWrite _, Edge.SnapshotWriteWrite _, Edge.PredicateSnapshotWriteWrite _ -> "ww";
      case Edge.WriteRead _ -> "wr";
      case Edge.ReadWrite _ -> "rw";
      case Edge.PredicateReadWrite _ -> "rwp";
      case Edge.ProcessOrder _ -> "process";
      case Edge.RealtimeOrder _ -> "realtime";
    };
  }

  private static String formatDecimal(long unscaledValue, int scale) {
    return BigDecimal.valueOf(unscaledValue, scale).stripTrailingZeros().toPlainString();
  }
}

package io.isoproof.checker;

import io.isoproof.checker.count.TransactionOrigins;
import io.isoproof.checker.evidence.ProofFactory;
import io.isoproof.checker.graph.ClusterMap;
import io.isoproof.checker.inference.finding.Finding;
import io.isoproof.checker.inference.finding.FindingSampler;
import io.isoproof.checker.search.CycleCandidate;
import io.isoproof.checker.search.CycleCounter;
import io.isoproof.checker.search.WindowSearch;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Proves an example in each {@link ExampleWindow}, with bounded effort. The pipeline's thread uses
 * an instance after the final search.
 */
record ExampleProver(
    FindingSampler findings,
    CycleCounter counter,
    WindowSearch search,
    ProofFactory factory,
    TransactionOrigins origins,
    ClusterMap clusters) {

  /** Returns at most one proof for each of {@code windows}. */
  List<Proof> proveExamples(List<ExampleWindow> windows) {
    List<Finding> selectedFindings = new ArrayList<>();
    List<CycleCandidate> selectedCycles = new ArrayList<>();
    for (ExampleWindow window : windows) {
      for (AnomalyType type : window.types()) {
        boolean isFound =
            type.isCycle()
                ? findCycle(type, window).map(selectedCycles::add).isPresent()
                : findFinding(type, window).map(selectedFindings::add).isPresent();
        if (isFound) {
          break;
        }
      }
    }
    return Stream.concat(
            factory.proveFindings(selectedFindings).stream(),
            factory.proveInterimCycles(selectedCycles).stream())
        .toList();
  }

  private Optional<Finding> findFinding(AnomalyType type, ExampleWindow window) {
    return selectMedian(
        findings.listFindings(type, cluster -> cluster == window.clusterIndex()).stream()
            .filter(finding -> window.containsSecond(origins.getSecond(finding.getWriteRank())))
            .toList());
  }

  /** The counts have every pair, however far apart. Only a search finds longer cycles. */
  private Optional<CycleCandidate> findCycle(AnomalyType type, ExampleWindow window) {
    return selectCycle(counter.findPairs(type, window.startSecond(), window.endSecond()), window)
        .or(
            () ->
                selectCycle(
                    search.findCycles(type, window.startSecond(), window.endSecond()), window));
  }

  private Optional<CycleCandidate> selectCycle(List<CycleCandidate> cycles, ExampleWindow window) {
    return selectMedian(
        cycles.stream()
            .filter(
                cycle -> clusters.findCluster(cycle.ranks().getLong(0)) == window.clusterIndex())
            .filter(
                cycle ->
                    cycle
                        .ranks()
                        .longStream()
                        .map(origins::getSecond)
                        .anyMatch(window::containsSecond))
            .toList());
  }

  /** An example at the edge of a window may belong to an adjacent one. */
  private static <T> Optional<T> selectMedian(List<T> examples) {
    return examples.stream().skip(examples.size() / 2).findFirst();
  }
}

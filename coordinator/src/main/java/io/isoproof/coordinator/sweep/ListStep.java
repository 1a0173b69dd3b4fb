package io.isoproof.coordinator.sweep;

import io.isoproof.coordinator.supervisor.CheckerMessage.IncompleteKeys.Page;
import io.isoproof.workload.KeySelection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Waits for the checker's next page of keys of which some read lacks a committed append. */
final class ListStep extends SweepStep {
  /** Bounds the size of a request and of its result. */
  private static final int MAX_READ_KEY_COUNT = 25_000;

  private final Rereads rereads;

  ListStep(SweptCluster cluster, Rereads rereads) {
    super(cluster, SweepState.LIST);
    this.rereads = rereads;
  }

  @Override
  Optional<String> findFailure() {
    return findTimeout(cluster.timeouts.check(), "got no keys to reread from a checker");
  }

  @Override
  boolean hasCheckerTimedOut() {
    return findFailure().isPresent();
  }

  @Override
  void pollStep() {
    if (rereads.listing.hasAnswer()) {
      rereads
          .listing
          .findPage()
          .ifPresentOrElse(
              this::startRereads,
              () -> finishSweep("no checker with the whole history listed the keys to reread"));
    }
  }

  private void startRereads(Page page) {
    IncompleteLists lists = new IncompleteLists(page, cluster.nodes);
    boolean readsOnlyServedKeys = getNowMillis() >= rereads.responseDeadlineMillis;
    // A worker gives up on a node after a series of failures, so the served keys come first.
    List<KeySelection.Listed> selections =
        (readsOnlyServedKeys ? Stream.of(true) : Stream.of(true, false))
            .flatMap(
                isServed ->
                    lists.selectKeys(isServed).stream()
                        .gather(Gatherers.windowFixed(MAX_READ_KEY_COUNT)))
            .map(KeySelection.Listed::new)
            .toList();
    if (!rereads.listing.addPage(page) || selections.isEmpty()) {
      rereads.continueListing(this);
      return;
    }
    cluster.plan.printProgress(
        "rereading up to %d keys for which a node lacks a committed append", page.keys().size());
    rereads.recoveryDeadlineMillis =
        Math.min(
            rereads.recoveryDeadlineMillis,
            getNowMillis() + cluster.timeouts.recovery().toMillis());
    cluster.reads.replaceReads(selections, List.of(), lists::recordRead);
    enterStep(ConvergeStep.startPage(cluster, rereads, lists));
  }
}

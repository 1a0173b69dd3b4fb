package io.isoproof.run.log;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The last record of each fault, across takeovers (journal/fault-log.md). Two readers of a stream
 * may see different parts of its unacknowledged tail. Not thread-safe.
 */
final class LoggedFaults {
  private final SortedMap<Integer, FaultRecord> faultsById = new TreeMap<>();

  /** The faults with a record after the last checkpoint. A stream's start is its first. */
  private Set<Integer> currentIds = new HashSet<>();

  /** The faults with a record between the last two checkpoints. All earlier ones are durable. */
  private Set<Integer> previousIds = Set.of();

  void addRecord(FaultRecord fault) {
    faultsById.put(fault.id(), fault);
    currentIds.add(fault.id());
  }

  void removeFault(int faultId) {
    faultsById.remove(faultId);
  }

  void addCheckpoint() {
    previousIds = currentIds;
    currentIds = new HashSet<>();
  }

  /**
   * Applies a successor's {@code inheritedFaults}. An open fault that it does not list was
   * withdrawn, or its intent was never acknowledged, so it was never applied.
   */
  void addTakeover(List<FaultRecord> inheritedFaults) {
    faultsById.values().removeIf(fault -> fault.state() != FaultState.HEALED);
    previousIds = Set.of();
    currentIds = new HashSet<>();
    inheritedFaults.forEach(this::addRecord);
  }

  /** Returns the faults that are open, or whose heal another reader may not see. */
  List<FaultRecord> listInheritedFaults() {
    return faultsById.values().stream()
        .filter(
            fault ->
                fault.state() != FaultState.HEALED
                    || currentIds.contains(fault.id())
                    || previousIds.contains(fault.id()))
        .toList();
  }

  boolean containsFault(int faultId) {
    return faultsById.containsKey(faultId);
  }

  /** Returns a view in schedule order. */
  Collection<FaultRecord> getFaults() {
    return faultsById.values();
  }
}

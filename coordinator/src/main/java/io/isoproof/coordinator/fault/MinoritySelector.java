package io.isoproof.coordinator.fault;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Chooses the targets of a fault on a minority.
 *
 * @param voterGroups the groups of processes that each need a majority of their members
 */
public record MinoritySelector(List<List<String>> voterGroups) {
  /**
   * Returns at most as many processes as are {@code planned}, and at least one. The voters that are
   * {@code down} come first, and the others join only while each group keeps a majority.
   */
  public List<String> selectTargets(List<String> planned, Collection<String> down) {
    List<String> downVoters =
        down.stream()
            .filter(name -> voterGroups.stream().anyMatch(group -> group.contains(name)))
            .toList();
    List<String> targets = new ArrayList<>(downVoters);
    for (String name : planned) {
      if (!targets.contains(name) && keepsMajorities(name, targets)) {
        targets.add(name);
      }
    }
    return targets.isEmpty()
        ? planned.subList(0, 1)
        : targets.stream().limit(planned.size()).toList();
  }

  /**
   * Returns whether {@code targets} still leave each group that they stop members of a majority.
   */
  public boolean admitsTargets(List<String> targets, Collection<String> down) {
    List<String> stopped = new ArrayList<>(down);
    for (String name : targets) {
      if (!stopped.contains(name)) {
        if (!stopped.isEmpty() && !keepsMajorities(name, stopped)) {
          return false;
        }
        stopped.add(name);
      }
    }
    return true;
  }

  private boolean keepsMajorities(String name, List<String> targets) {
    return voterGroups.stream()
        .filter(group -> group.contains(name))
        .allMatch(
            group -> targets.stream().filter(group::contains).count() < (group.size() - 1) / 2);
  }
}

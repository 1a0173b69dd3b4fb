package io.isoproof.run.schedule;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** How a fault chooses among the processes of its role. */
public enum TargetSelector {
  ONE,
  /**
   * The largest minority, and at least one process. Those that are already down count toward it.
   */
  MINORITY,
  /** The smallest majority. */
  MAJORITY,
  ALL,
  /** The primaries when the fault starts, or one node if the plugin reports none or all. */
  PRIMARIES,
  /** The other nodes than the primaries, or one node if the plugin reports none or all. */
  SECONDARIES,
  /** {@link #PRIMARIES} every second time, otherwise {@link #ONE} or {@link #MINORITY}. */
  ANY,
  /** The processes in {@link FaultSpecification#targets()}. */
  NAMED;

  public boolean dependsOnPrimaries() {
    return this == PRIMARIES || this == SECONDARIES;
  }

  /** Returns a random selection from {@code candidates}, in random order. */
  public List<String> selectTargets(List<String> candidates, Random random) {
    int targetCount =
        switch (this) {
          case ONE, PRIMARIES, SECONDARIES, ANY -> 1;
          case MINORITY -> Math.max(1, (candidates.size() - 1) / 2);
          case MAJORITY -> candidates.size() / 2 + 1;
          case ALL, NAMED -> candidates.size();
        };
    List<String> shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, random);
    return shuffled.stream().limit(targetCount).toList();
  }

  @JsonValue
  @Override
  public String toString() {
    return Keywords.formatKeyword(this);
  }
}

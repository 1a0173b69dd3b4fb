package io.isoproof.recorder.replica;

import io.isoproof.recorder.protocol.CrashVector;
import io.isoproof.recorder.protocol.Message.Summary;

/**
 * Tracks the peers whose latest incarnation is the first outside their first location, as far as
 * this recorder knows. An incarnation votes only after a majority has learned of it, so enough such
 * reports prove that the disk of the first location lacks no vote. Owned by the replica's thread.
 */
final class FirstReplacements {
  private int mask;

  /**
   * Notes the incarnations that {@code current} adds to {@code previous}.
   *
   * @param active false if this recorder may have forgotten an incarnation
   */
  void updateMask(CrashVector previous, CrashVector current, boolean active) {
    for (int recorder = 0; recorder < current.size(); recorder++) {
      if (current.getIncarnation(recorder) != previous.getIncarnation(recorder)) {
        boolean isFirst =
            active
                && CrashVector.getPlacementEpoch(previous.getIncarnation(recorder)) == 0
                && CrashVector.getPlacementEpoch(current.getIncarnation(recorder)) > 0;
        mask = isFirst ? mask | (1 << recorder) : mask & ~(1 << recorder);
      }
    }
  }

  int getMask() {
    return mask;
  }

  static boolean isFirstReplacement(Summary summary, int recorder) {
    return (summary.firstReplacementMask() & (1 << recorder)) != 0;
  }
}

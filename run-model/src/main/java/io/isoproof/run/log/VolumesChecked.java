package io.isoproof.run.log;

import java.util.List;

/** The volumes that cannot be released after the nodes' final stop. It replaces an earlier one. */
public record VolumesChecked(long timeMillis, List<StuckVolume> stuckVolumes)
    implements ControlRecord {
  /** {@code undoCommand} is for the machine of {@code agent}. */
  public record StuckVolume(String node, String agent, String detail, String undoCommand) {}
}

package io.isoproof.recorder;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The settings of one recorder process.
 *
 * @param index this recorder's index in {@code group}; it listens on that address
 * @param directory the data directory, created if missing
 * @param maxBytes limit on the size of {@code directory}, or {@link #UNLIMITED_BYTES}
 */
public record RecorderConfiguration(
    RecorderGroup group, int index, Path directory, long maxBytes, ClockFault clockFault) {
  public static final long UNLIMITED_BYTES = Long.MAX_VALUE;

  /** The number of logs that a recorder on this machine compacts at once. */
  public static final int COMPACTION_PARALLELISM =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  public RecorderConfiguration {
    if (index < 0 || index >= group.addresses().size()) {
      throw new IllegalArgumentException(
          "index must be between 0 and " + (group.addresses().size() - 1) + ", got " + index);
    }
    if (maxBytes <= 0) {
      throw new IllegalArgumentException("maxBytes must be positive, got " + maxBytes);
    }
  }

  public RecorderConfiguration(RecorderGroup group, int index, Path directory) {
    this(group, index, directory, UNLIMITED_BYTES, ClockFault.NONE);
  }

  /** Returns the {@code isoproof} arguments that start this recorder, on every start alike. */
  public List<String> toArguments() {
    List<String> arguments = new ArrayList<>();
    arguments.add("recorder");
    arguments.addAll(group.toArguments());
    arguments.add("--index=" + index);
    arguments.add("--directory=" + directory);
    if (maxBytes != UNLIMITED_BYTES) {
      arguments.add("--max-bytes=" + maxBytes);
    }
    if (!clockFault.equals(ClockFault.NONE)) {
      arguments.add("--clock-fault=" + new ObjectMapper().valueToTree(clockFault));
    }
    return arguments;
  }
}

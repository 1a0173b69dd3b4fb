package io.isoproof.systemtests;

import io.isoproof.agent.os.Commands;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Finds the loop devices that a test has left, as losetup sees them. */
public final class LoopDevices {
  private LoopDevices() {}

  /** Returns the devices whose file is under {@code directory}. Every mount has such a device. */
  public static List<String> listDevices(Path directory) throws IOException {
    return Commands.runCommand(List.of(Commands.requireProgram("losetup", "mount"), "--list"))
        .lines()
        .filter(line -> line.contains(directory + "/"))
        .toList();
  }
}

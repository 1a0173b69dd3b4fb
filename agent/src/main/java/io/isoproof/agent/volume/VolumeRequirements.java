package io.isoproof.agent.volume;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ProcessEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** What a machine needs for volumes. */
public final class VolumeRequirements {
  private static final int CAP_SYS_ADMIN = 21;

  private VolumeRequirements() {}

  /** Returns what this process or machine lacks, with the remedy. */
  public static Optional<String> findMissingRequirement() {
    try {
      ProcessEntry process = ProcessEntry.readCurrent();
      if (process.readUserId().orElseThrow() != 0 || !process.hasCapability(CAP_SYS_ADMIN)) {
        return Optional.of(
            "mounting a node's volume needs root with CAP_SYS_ADMIN. Run Isoproof with sudo, or in a container with --privileged");
      }
      if (!Files.isWritable(LoopDevice.CONTROL_FILE) || !isInitialUserNamespace()) {
        return Optional.of(
            "a node's volume needs loop devices. Run 'modprobe loop', and give a container --privileged and '--volume /dev:/dev', without a user namespace");
      }
      Commands.requireProgram("mkfs.ext4", "e2fsprogs");
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** The root of any other user namespace cannot mount ext4. */
  private static boolean isInitialUserNamespace() throws IOException {
    Path idMap = Path.of("/proc/self/uid_map");
    return !Files.exists(idMap) || Files.readString(idMap).strip().matches("0 +0 +4294967295");
  }
}

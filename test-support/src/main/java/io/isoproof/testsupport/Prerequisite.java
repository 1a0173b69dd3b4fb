package io.isoproof.testsupport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.junit.jupiter.api.Assumptions;

/** What a test may need beyond Linux, Maven and the JDK. */
public enum Prerequisite {
  PYTHON("python3 -c ''"),
  REDIS("command -v redis-server && /usr/bin/python3 -c 'import redis'"),
  SUPERVISOR("command -v supervisord && command -v supervisorctl"),
  C_COMPILER("command -v cc"),
  CHROMIUM("command -v chromium && command -v chromedriver"),
  NAMESPACES("unshare --map-root-user --net --mount mount -t tmpfs tmpfs /tmp"),
  IPROUTE("PATH=$PATH:/usr/sbin:/sbin; command -v ip"),
  NFTABLES("PATH=$PATH:/usr/sbin:/sbin; command -v nft"),
  LOOP_DEVICES(
      "PATH=$PATH:/usr/sbin:/sbin; test $(id -u) = 0 && losetup --find && command -v mkfs.ext4"),
  ROOT("test $(id -u) = 0");

  private final String probeCommand;

  Prerequisite(String probeCommand) {
    this.probeCommand = probeCommand;
  }

  /** Skips the rest of the calling test in the cases in which {@link Requires} would skip it. */
  public void assumePresent() {
    findSkipReason().ifPresent(Assumptions::abort);
  }

  Optional<String> findSkipReason() {
    return System.getenv("CI") != null || isPresent()
        ? Optional.empty()
        : Optional.of("this test needs " + this + ", but this command fails: " + probeCommand);
  }

  private boolean isPresent() {
    ProcessBuilder builder =
        new ProcessBuilder("sh", "-c", probeCommand)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    try {
      return builder.start().onExit().join().exitValue() == 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package io.isoproof.recorder.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.recorder.protocol.CrashVector;
import io.isoproof.recorder.protocol.RecorderPlacement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PlacementFileTest {
  @Test
  void restoresOnlyTheStartedReplacementsOfPeers(@TempDir Path directory) throws IOException {
    RecorderPlacement configured = RecorderPlacement.parseAddresses(List.of("a:1", "b:1", "c:1"));
    CrashVector vector =
        CrashVector.createInitial(3)
            .withNextIncarnation(0, 1, new Random(0))
            .withNextIncarnation(1, 1, new Random(0));
    try (FileDisk disk = new FileDisk(directory)) {
      new PlacementFile(disk, 3)
          .savePlacement(
              RecorderPlacement.parseAddresses(List.of("d:1@1/d", "e:1@1/e", "f:1@1/f")), vector);

      assertThat(new PlacementFile(disk, 3).extendPlacement(configured, 0).formatAddresses())
          .containsExactly("a:1", "e:1@1/e", "c:1");

      disk.writeFile("placement", new byte[] {1, 2, 3, 4, 5, 6});
      assertThat(new PlacementFile(disk, 3).extendPlacement(configured, 0)).isEqualTo(configured);
    }
  }
}

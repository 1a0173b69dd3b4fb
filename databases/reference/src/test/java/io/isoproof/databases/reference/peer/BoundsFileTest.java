package io.isoproof.databases.reference.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.api.Node;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

class BoundsFileTest {
  @Test
  void deletesOnlyFilesThatAreADayOld() throws IOException {
    Path expiredFile = createFile(Duration.ofHours(25));
    Path recentFile = createFile(Duration.ofHours(23));

    BoundsFile.deleteExpiredFiles();

    assertThat(expiredFile).doesNotExist();
    assertThat(recentFile).exists();
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void refusesTheFileOfAnotherUser() throws IOException {
    Path path = Files.setAttribute(createFile(Duration.ZERO), "unix:uid", 65_534);

    assertThatThrownBy(() -> new BoundsFile(path)).isInstanceOf(FileAlreadyExistsException.class);
  }

  private static Path createFile(Duration age) throws IOException {
    Path path = BoundsFile.resolvePath(UUID.randomUUID().toString(), new Node(0, "n1", "host", 1));
    path.toFile().deleteOnExit();
    return Files.setLastModifiedTime(
        Files.createFile(path), FileTime.from(Instant.now().minus(age)));
  }
}

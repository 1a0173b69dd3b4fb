package io.isoproof.databases.reference.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestPacingTest {
  @ParameterizedTest
  @CsvSource({
    "1, 16, 0, 0",
    "1, 96, 80, 10",
    "1, 940, 924, 25",
    "4, 940, 219, 25",
    "32, 400, 0, 0"
  })
  void intervalsFollowTheOpenConnectionsPerCore(
      int coreCount, int connectionCount, long requestMillis, long entryMillis) {
    RequestPacing pacing = new RequestPacing(coreCount);
    for (int index = 0; index <= connectionCount; index++) {
      pacing.addConnection();
    }
    pacing.removeConnection();

    assertThat(pacing.getRequestInterval()).hasMillis(requestMillis);
    assertThat(pacing.getEntryInterval()).hasMillis(entryMillis);
  }
}

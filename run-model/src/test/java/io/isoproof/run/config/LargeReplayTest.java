package io.isoproof.run.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeReplayTest {
  @TempDir Path directory;

  private TestConfiguration parseTest(TestFileParser parser, String text) throws IOException {
    return parser
        .parseTestFile(Files.writeString(directory.resolve("test.yaml"), text))
        .configuration();
  }

  private TestConfiguration parseReplay(String schedule, String test) throws IOException {
    TestFileParser parser = new TestFileParser();
    parser.addScheduleFile(Files.writeString(directory.resolve("schedule.yaml"), schedule));
    return parseTest(parser, test);
  }

  @Test
  void scheduleLargerThanAnyTestFileIsReplayed() throws IOException {
    String test = "{duration: 2h, seed: 1, database: {clusters: 150, nodes: 5}}";
    TestConfiguration original = parseTest(new TestFileParser(), test);
    String schedule = ScheduleFormatter.formatSchedule(original);
    assertThat(schedule.length()).isGreaterThan(16 << 20);

    TestConfiguration replay = parseReplay(schedule, test);

    assertThat(replay.generateSchedule().equals(original.generateSchedule())).isTrue();
    assertThat(replay.faults().exceedsCellLimit(replay.duration(), 150)).isTrue();
  }

  @Test
  void configurationOfAReplayIsCompactInJson() throws IOException {
    String test = "{duration: 10h, seed: 1}";
    TestConfiguration replay =
        parseReplay(ScheduleFormatter.formatSchedule(parseTest(new TestFileParser(), test)), test);
    int faultCount = replay.faults().fixedFaults().size();

    String json = Json.MAPPER.writeValueAsString(replay);

    assertThat(faultCount).isGreaterThan(5_000);
    assertThat(json.length()).isLessThan(20 * faultCount + 250_000);
    assertThat(Json.MAPPER.readValue(json, TestConfiguration.class)).isEqualTo(replay);
    for (JsonNode tree :
        new JsonNode[] {Json.MAPPER.readTree(json), Json.MAPPER.valueToTree(replay)}) {
      assertThat(Json.MAPPER.treeToValue(tree, TestConfiguration.class)).isEqualTo(replay);
    }
  }

  @Test
  void errorInAnEditedScheduleNamesItsLine() {
    String schedule =
        """
        faults:
          schedule:
            - {at: 1s, kind: crash, target: &first [n1]}
            - {at: 2s, kind: crash, target: *first}
            - {at: 3s, kind: crash, target: [n1, crash]}
        """;

    assertThatThrownBy(() -> parseReplay(schedule, ""))
        .hasMessageContaining("schedule.yaml:5: faults.schedule.target: unknown value 'crash'");
  }
}

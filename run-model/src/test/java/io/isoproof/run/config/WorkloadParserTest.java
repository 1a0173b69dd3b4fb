package io.isoproof.run.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.api.ReadPattern;
import io.isoproof.transport.Json;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.shape.FixedShape;
import io.isoproof.workload.shape.KeyDistribution;
import io.isoproof.workload.shape.RandomShape;
import io.isoproof.workload.shape.Shape;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadParserTest {
  private static final FixedShape CUSTOM_STANDARD =
      FixedShape.createCustom(1, 4, 0.5, 800, KeyDistribution.ZIPF, 0.8, 32);

  private static WorkloadOptions parseOptions(String section) {
    TestFileParser parser = new TestFileParser();
    parser.addOverride("--set", "workload", section);
    return parser.parseTestFile(null).configuration().workload().options();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "min-operations: 1",
        "max-operations: 4",
        "read-fraction: 0.5",
        "live-keys: 800",
        "key-distribution: zipf",
        "key-skew: 0.8",
        "appends-per-key: 32"
      })
  void anyShapeKeyGivesOneShapeWithTheStandardDefaults(String entry) {
    assertThat(parseOptions("{" + entry + "}")).isEqualTo(WorkloadOptions.of(CUSTOM_STANDARD));
  }

  @ParameterizedTest
  @CsvSource({
    "32, 0, 1, 1",
    "400, 50000, 1, 4",
    "1600, 0, 1, 4",
    "10000, 0, 1, 20",
    "2000, 200000, 1, 10",
    "19800, 200000, 33, 33",
    "100000, 1000000, 167, 167",
    "400000, 0, 1, 250"
  })
  void defaultProcessCountFollowsWorkersRateAndClusters(
      int workerCount, int rate, int clusterCount, int expectedCount) {
    assertThat(
            FakePlugin.createConfiguration(
                    "workload.workers=" + workerCount,
                    "workload.rate=" + rate,
                    "database.clusters=" + clusterCount)
                .workload()
                .processCount())
        .isEqualTo(expectedCount);
  }

  @Test
  void defaultIsTheRotationOfFiveShapes() {
    assertThat(parseOptions("{workers: 8, rate: 5, lookahead: 1, timeout: 1s}").shapes())
        .extracting(Shape::name)
        .containsExactly("standard", "hot", "observer", "index", "random");
  }

  private static WorkloadOptions parseWithFeatures(String override) {
    return FakePlugin.createConfiguration("database.options.settings=features", override)
        .workload()
        .options();
  }

  @Test
  void defaultHasTheLongShapeIfThePluginSupportsPausesAndATenthIsTwoWorkers() {
    assertThat(parseWithFeatures("workload.workers=20").shapes())
        .last()
        .returns("long", Shape::name);
    assertThat(parseWithFeatures("workload.workers=19").shapes())
        .map(Shape::name)
        .doesNotContain("long");
    assertThat(parseOptions("{workers: 20}").shapes()).map(Shape::name).doesNotContain("long");
    assertThatThrownBy(() -> parseWithFeatures("workload={workers: 19, shapes: [hot, long]}"))
        .hasMessageContaining("the shape 'long' needs 20 workers in each cluster, not 19");
  }

  @Test
  void indexQueriesNeedSnapshotIsolation() {
    assertThat(parseWithFeatures("consistency-models=snapshot-isolation").readPatterns())
        .containsExactly(ReadPattern.values());
    assertThat(parseWithFeatures("consistency-models=repeatable-read").readPatterns())
        .containsExactly(ReadPattern.KEY_RANGE);
    assertThat(parseOptions("{}").readPatterns()).isEmpty();
  }

  @Test
  void listNamesBuiltInShapesAndDefinesOthers() {
    assertThat(
            parseOptions(
                    "{shapes: [Hot, {name: random}, {name: Wide, min-operations: 9, group-size: 4, bucket-size: 8, weight: 3}]}")
                .shapes())
        .containsExactly(
            FixedShape.HOT,
            new RandomShape(),
            new FixedShape("wide", 9, 9, 0.5, 96, KeyDistribution.ZIPF, 0.8, 32, 4, 8, 3));
    assertThat(parseOptions("{workers: 8, shapes: standard}"))
        .isEqualTo(WorkloadOptions.createStandard(8));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          shapes: [hot], live-keys: 4                         | live-keys: cannot be combined with 'shapes'
          shapes: []                                          | expected 1 to 16 shapes, not 0
          shapes: [obsever]                                   | observer
          shapes: [long]                                      | needs a plugin that supports pauses
          shapes: [hot, HOT]                                  | duplicate shape 'hot'
          shapes: [{live-keys: 4}]                            | the key 'name' is missing
          shapes: [{name: a b}]                               | expected up to 32 letters
          shapes: [{name: hot, live-keys: 2}]                 | 'hot' is a built-in shape
          shapes: [{name: a, rate: 2}]                        | unknown key 'rate'
          shapes: [hot, {name: a, read-fraction: 1}]          | above 0 and below 1
          shapes: [{name: a, live-keys: 10, bucket-size: 4}]  | a multiple of bucket-size
          shapes: [{name: a, live-keys: 1e6, group-size: 1}]  | 32 groups of 1000000 keys exceed
          group-size: 4                                       | unknown key 'group-size'
          """)
  void refusesAnInvalidShape(String entries, String expectedMessage) {
    assertThatThrownBy(() -> parseOptions("{" + entries + "}"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void storedOptionsKeepEveryShape() throws IOException {
    WorkloadOptions options = parseWithFeatures("workload.workers=32");

    assertThat(Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(options), WorkloadOptions.class))
        .isEqualTo(options);
  }

  @Test
  void storedOptionsOfAnEarlierReleaseAreOneShape() throws IOException {
    String json =
        """
        {"minOperationCount": 1, "maxOperationCount": 4, "readFraction": 0.5, "liveKeyCount": 800,
         "keyDistribution": "ZIPF", "keySkew": 0.8, "appendsPerKey": 32, "lookahead": -1,
         "timeoutMillis": 2000}
        """;

    assertThat(Json.MAPPER.readValue(json, WorkloadOptions.class))
        .isEqualTo(WorkloadOptions.of(CUSTOM_STANDARD));
  }
}

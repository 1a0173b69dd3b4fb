package io.isoproof.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ConsistencyModelTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      G0                          | [read-uncommitted]
      duplicate-elements          | [read-uncommitted]
      garbage-read                | [read-uncommitted]
      G1a                         | [read-committed]
      G1c                         | [read-committed]
      incompatible-order          | [read-committed]
      internal                    | [snapshot-isolation]
      lost-update                 | [repeatable-read, snapshot-isolation]
      G-nonadjacent-item          | [repeatable-read, snapshot-isolation]
      G2-item                     | [repeatable-read]
      G-single                    | [snapshot-isolation]
      G2                          | [serializable]
      G1c-process                 | [strong-session-read-committed]
      G-single-item-process       | [strong-session-snapshot-isolation]
      G2-item-process             | [strong-session-serializable]
      G0-realtime                 | [strong-read-uncommitted]
      G-nonadjacent-item-realtime | [strong-snapshot-isolation]
      lost-write                  | [strong-snapshot-isolation]
      G2-item-realtime            | [strict-serializable]
      """)
  void namesTheWeakestViolatedModels(String typeName, String expectedModels) {
    assertThat(findViolatedModels(AnomalyType.findByName(typeName).orElseThrow(), List.of()).not())
        .hasToString(expectedModels);
  }

  @Test
  void listsTheStrongerViolatedModelsSeparately() {
    assertThat(findViolatedModels(AnomalyType.G2_ITEM, List.of()).alsoNot())
        .hasToString("[serializable, strict-serializable, strong-session-serializable]");
  }

  @ParameterizedTest
  @EnumSource
  void forbidsEverythingThatAWeakerModelForbids(ConsistencyModel model) {
    assertThat(ConsistencyModel.values())
        .filteredOn(model::implies)
        .allSatisfy(
            weaker ->
                assertThat(model.getForbiddenAnomalies())
                    .containsAll(weaker.getForbiddenAnomalies()));
  }

  @Test
  void parsesAliasesInAnyCase() {
    assertThat(ConsistencyModel.parseName(" Strong-Serializable"))
        .isEqualTo(ConsistencyModel.STRICT_SERIALIZABLE);
  }

  @ParameterizedTest
  @CsvSource({
    "PL-2, read-committed",
    "PL-2+, consistent-view",
    "strong-PL-1, strong-read-uncommitted"
  })
  void parsesAdyasNames(String name, String expectedModel) {
    assertThat(ConsistencyModel.parseName(name)).hasToString(expectedModel);
  }

  @Test
  void refusesAnUndecidedModelByName() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ConsistencyModel.parseName("PL-CS"))
        .withMessageContaining("'PL-CS' is not supported");
  }

  @Test
  void reportsConsistentViewOnlyOnRequest() {
    List<ConsistencyModel> requested = List.of(ConsistencyModel.CONSISTENT_VIEW);
    assertThat(findViolatedModels(AnomalyType.G_SINGLE_ITEM, requested).not())
        .hasToString("[consistent-view, repeatable-read]");
    assertThat(findViolatedModels(AnomalyType.G_NONADJACENT_ITEM, requested).not())
        .hasToString("[repeatable-read, snapshot-isolation]");
  }

  @Test
  void listsValidNamesForAnUnknownName() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ConsistencyModel.parseName("snapshot"))
        .withMessageContainingAll("'snapshot'", "snapshot-isolation");
  }

  private static ViolatedModels findViolatedModels(
      AnomalyType type, List<ConsistencyModel> requested) {
    return ViolatedModels.of(model -> model.forbids(type), requested);
  }
}

package io.isoproof.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.generator.WorkerRoles.Kind;
import io.isoproof.workload.generator.WorkerRoles.Role;
import io.isoproof.workload.shape.FixedShape;
import io.isoproof.workload.shape.LongShape;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerRolesTest {
  private static final WorkloadOptions SHARED =
      new WorkloadOptions(List.of(FixedShape.HOT, new LongShape()), 2, 1_000);

  private static List<Role> listRoles(WorkerRoles roles) {
    return IntStream.range(0, roles.workerCount()).mapToObj(roles::findRole).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 32, 39, 107, 400})
  void aTenthRunsTheLongShapeAndEachKindIsNumberedDensely(int workerCount) {
    List<Role> roles = listRoles(WorkerRoles.divideWorkers(SHARED, workerCount));

    assertThat(roles.stream().filter(role -> role.kind() != Kind.ROTATING))
        .map(Role::shapeWorkerIndex)
        .containsExactlyElementsOf(IntStream.range(0, workerCount / 10).boxed().toList());
    for (Kind kind : Kind.values()) {
      List<Role> members = roles.stream().filter(role -> role.kind() == kind).toList();
      assertThat(members)
          .isNotEmpty()
          .allMatch(role -> role.kindCount() == members.size())
          .map(Role::kindIndex)
          .containsExactlyElementsOf(IntStream.range(0, members.size()).boxed().toList());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void pausingWorkersReachEveryNode(int nodeCount) {
    WorkerRoles roles = WorkerRoles.divideWorkers(SHARED, 400);

    assertThat(
            IntStream.range(0, 400)
                .filter(index -> roles.findRole(index).kind() == Kind.PAUSING)
                .map(index -> index % nodeCount)
                .distinct())
        .hasSize(nodeCount);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 5, 125})
  void ratesSumToTheTarget(double meanRate) {
    WorkerRoles roles = WorkerRoles.divideWorkers(SHARED, 400);

    assertThat(
            listRoles(roles).stream()
                .mapToDouble(role -> roles.computeRate(role.kind(), meanRate))
                .sum())
        .isCloseTo(400 * meanRate, within(1e-6));
  }

  @Test
  void longShapeAloneHasAllWorkers() {
    assertThat(listRoles(WorkerRoles.divideWorkers(WorkloadOptions.of(new LongShape()), 4)))
        .map(Role::kind)
        .containsExactly(Kind.PAUSING, Kind.WRITING, Kind.WRITING, Kind.PAUSING);
  }
}

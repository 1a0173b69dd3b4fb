package io.isoproof.campaign.run;

import io.isoproof.report.RunDetails;
import io.isoproof.report.RunResults;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.workload.shape.Shape;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a run tested, as texts by their labels. It has no local or secret option.
 *
 * @param scope what decides which anomalies can be found. Runs are comparable only if it is equal
 * @param variables what a comparison may be about, such as the database's version and options
 */
public record TestSetup(SortedMap<String, String> scope, SortedMap<String, String> variables) {
  public static TestSetup createEmpty() {
    return new TestSetup(new TreeMap<>(), new TreeMap<>());
  }

  /** {@code configuration} is null if the results are not in a run's directory. */
  static TestSetup describeRun(RunResults results, @Nullable TestConfiguration configuration) {
    TestSetup setup = createEmpty();
    setup.scope.put("consistency-models", joinNames(results.consistencyModels().stream()));
    results.findDetails().ifPresent(setup::addDetails);
    if (configuration != null) {
      setup.addConfiguration(configuration);
    }
    return setup;
  }

  private void addDetails(RunDetails details) {
    scope.put("database.plugin", details.run().database());
    details
        .run()
        .databaseOptions()
        .forEach((name, value) -> variables.put("database.options." + name, value));
    variables.put(
        "server version",
        joinNames(
            details.clusters().stream()
                .flatMap(row -> Stream.ofNullable(row.server().get("version")))));
  }

  private void addConfiguration(TestConfiguration test) {
    scope.put("durability", Boolean.toString(test.durability()));
    scope.put(
        "workload.shapes", joinNames(test.workload().options().shapes().stream().map(Shape::name)));
    scope.put("fault kinds", joinNames(test.faults().streamFaults().map(TestSetup::describeKind)));
    variables.put("duration", Quantities.formatDuration(test.duration()));
    variables.put("database.nodes", test.database().formatNodeCount());
    variables.put("workload.workers", Integer.toString(test.workload().workerCount()));
    variables.put("workload.rate", Long.toString(Math.round(test.workload().rate())));
  }

  private static String describeKind(FaultSpecification fault) {
    return fault.kind() + (fault.role() == TargetRole.DATABASE ? "" : " of a " + fault.role());
  }

  private static String joinNames(Stream<?> values) {
    String text =
        values.map(Object::toString).distinct().sorted().collect(Collectors.joining(", "));
    return text.isEmpty() ? "none" : text;
  }
}

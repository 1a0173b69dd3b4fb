package io.isoproof.report;

import io.isoproof.run.outcome.RunOutcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An element of {@code cells} in results.json.
 *
 * @param results the path of the cell's results.json, or null if it has no result
 */
public record CellRow(
    String name,
    RunOutcome.Kind outcome,
    String reason,
    @Nullable String results,
    List<String> clusters,
    List<String> agents) {
  static CellRow describeCell(CellResult cell) {
    return new CellRow(
        cell.cell().name(),
        cell.kind(),
        cell.reason(),
        cell.hasResults() ? cell.resolvePath(ResultsJson.FILE_NAME) : null,
        cell.listClusterNames(),
        cell.cell().agents());
  }
}

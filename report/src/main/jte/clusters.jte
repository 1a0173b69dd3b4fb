@import io.isoproof.report.html.Limits
@import io.isoproof.run.outcome.ClusterOutcome
@import java.util.Comparator
@import java.util.List
@param List<ClusterOutcome> clusters
!{var failingFirst = clusters.stream().sorted(Comparator.comparing((ClusterOutcome cluster) -> cluster.formatReason().isEmpty())).toList();}
<section id="clusters">
  <h2>Clusters: ${clusters.size()}</h2>
  <div class="scroll tall">
    <table>
      <thead><tr><th>Cluster</th><th>Outcome</th><th>Nodes that the sweep read</th><th>Detail</th></tr></thead>
      <tbody>
      @for(ClusterOutcome cluster : Limits.truncateRows(failingFirst))
        <tr id="cluster-${cluster.name()}">
          <td>${cluster.name()}</td>
          <td><span class="badge ${cluster.formatOutcome()}">${cluster.formatOutcome()}</span></td>
          <td>${cluster.readNodeCount()} of ${cluster.nodeCount()}</td>
          <td>${Limits.truncateText(cluster.formatReason())} <span class="note">${cluster.coverage().formatSummary()}</span></td>
        </tr>
      @endfor
      </tbody>
    </table>
  </div>
  @template.omittedRows(rowCount = clusters.size())
</section>

@import io.isoproof.report.html.Limits
@import io.isoproof.report.ClusterRow
@import java.util.Comparator
@import java.util.List
@param List<ClusterRow> clusters
!{var failingFirst = clusters.stream().sorted(Comparator.comparing((ClusterRow cluster) -> cluster.reason().isEmpty())).toList();}
<section id="clusters">
  <h2>Clusters: ${clusters.size()}</h2>
  <div class="scroll tall">
    <table>
      <thead><tr><th>Cluster</th><th>Outcome</th><th>Nodes that the sweep read</th><th>Detail</th></tr></thead>
      <tbody>
      @for(ClusterRow cluster : Limits.truncateRows(failingFirst))
        <tr id="cluster-${cluster.name()}">
          <td>${cluster.name()}@if(cluster.cell() != null) <a class="note" href="#${cluster.cell()}">${cluster.cell()}</a>@endif</td>
          <td><span class="badge ${cluster.outcome()}">${cluster.outcome()}</span></td>
          <td>${cluster.readNodeCount()} of ${cluster.nodeCount()}</td>
          <td>${Limits.truncateText(cluster.reason())} <span class="note">${cluster.formatCoverage()}</span>
            @for(String path : cluster.proofs()) <a class="proof" href="${path}">${path.substring(path.lastIndexOf('/') + 1)}</a>@endfor</td>
        </tr>
      @endfor
      </tbody>
    </table>
  </div>
  @template.omittedRows(rowCount = clusters.size())
</section>

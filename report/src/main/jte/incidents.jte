@import io.isoproof.report.IncidentRow
@import io.isoproof.report.html.Limits
@import io.isoproof.run.config.KnownAnomaly
@import java.util.List
@import java.util.function.UnaryOperator
@param List<IncidentRow> rows
@param UnaryOperator<String> proofLink
@if(!rows.isEmpty())
  <section id="incidents">
    <h2>Incidents: ${rows.size()}</h2>
    <p class="note">The most direct and largest come first, and known ones last. Times are those of the first type's writes, from the start of the workload. ${IncidentRow.CAVEAT}</p>
    <div class="scroll tall">
      <table>
        <thead><tr><th>Incident</th><th>Anomalies, by the node of the write</th><th>Written</th><th>Proofs</th></tr></thead>
        <tbody>
        @for(IncidentRow row : Limits.truncateRows(rows))
          <tr id="incident-${row.number()}">
            <td class="time"><b>${row.number()}</b>@if(row.namesClusters()) in ${row.incident().cluster()}@endif@if(row.incident().known()) <span class="badge known-anomalies">known</span>@endif</td>
            <td>@for(String anomalies : row.listAnomalies())<div>${Limits.truncateText(anomalies)}</div>@endfor
              @if(!row.incident().known() && !row.incident().declarations().isEmpty())
                <details><summary class="note">Declare under known-anomalies</summary>@for(KnownAnomaly declaration : row.incident().declarations())<div><code>${declaration.formatYaml()}</code></div>@endfor</details>
              @endif
            </td>
            <td><div>${row.formatPeriod()}</div><div>${Limits.truncateText(row.formatFault())}</div></td>
            <td class="time">@for(String path : row.incident().proofs().stream().limit(3).toList())<div><a href="${proofLink.apply(path)}">${path.substring(path.lastIndexOf('/') + 1)}</a></div>@endfor</td>
          </tr>
        @endfor
        </tbody>
      </table>
    </div>
    @template.omittedRows(rowCount = rows.size())
  </section>
@endif

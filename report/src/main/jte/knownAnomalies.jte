@import io.isoproof.report.KnownAnomalyRow
@import io.isoproof.report.html.Limits
@import io.isoproof.run.schedule.Keywords
@import java.util.List
@param List<KnownAnomalyRow> rows
@if(!rows.isEmpty())
  <section id="known-anomalies">
    <h2>Known anomalies: ${rows.size()}</h2>
    <table>
      <thead><tr><th>Declaration</th><th>Status</th><th>In this run</th><th>Issue</th></tr></thead>
      <tbody>
      @for(KnownAnomalyRow row : rows)
        !{var status = Keywords.formatKeyword(row.result().status());}
        !{var issue = Limits.truncateText(row.result().declaration().issue());}
        <tr>
          <td class="time">${row.formatSubject()}</td>
          <td><span class="badge ${status}">${status}</span></td>
          <td>${row.formatOccurrence()}</td>
          <td style="min-width: 10em">@if(issue.matches("https?://\\S+"))<a href="${row.result().declaration().issue()}">${issue}</a>@else${issue}@endif</td>
        </tr>
      @endfor
      </tbody>
    </table>
  </section>
@endif

@import io.isoproof.report.Formats
@import io.isoproof.report.html.RunIndex
@import io.isoproof.report.html.RunSummary
@import io.isoproof.report.html.TimeAxis
@param RunIndex index
<p class="note">An anomaly type is new if no earlier run of the same test in this directory has it. It has returned if a run with a verdict lacked it in between.</p>
<table>
  <thead><tr><th>Run</th><th>Test</th><th>Start</th><th>Verdict</th><th>Transactions</th><th>Anomaly types</th></tr></thead>
  <tbody>
  @for(RunSummary run : index.getRuns())
    <tr>
      <td><a href="${run.formatLink()}">${run.directoryName()}</a></td>
      <td>${run.title()}</td>
      <td class="time">${TimeAxis.formatCalendarTime(run.startMillis() * 1000)}</td>
      <td><span class="badge ${run.verdict()}">${run.verdict()}</span>
        @if(run.stuckFaultCount() > 0)<span class="badge stuck">${run.stuckFaultCount()} stuck</span>@endif
      </td>
      <td>${Formats.formatCount(run.transactionCount())}</td>
      <td>
        @for(String type : run.anomalyTypes())
          !{var mark = index.findMark(run, type);}
          <div class="anomaly-type">${type}@if(mark.isPresent()) <mark>${mark.get()}</mark>@endif</div>
        @endfor
      </td>
    </tr>
  @endfor
  </tbody>
</table>

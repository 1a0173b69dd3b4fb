@import io.isoproof.report.html.FaultView
@import io.isoproof.report.html.Limits
@import io.isoproof.report.html.ReportPage
@param ReportPage page
!{var exits = page.report().runLog().getProcessExits();}
!{var replacements = page.report().runLog().getRecorderReplacements();}
<section id="faults">
  <h2>Faults: ${page.faults().size()}</h2>
  @if(!page.faults().isEmpty())
    <div class="scroll tall">
      <table>
        <thead><tr><th>Fault</th><th>Start</th><th>Applied / confirmed after</th><th>Healed</th><th>State</th><th>Detail</th></tr></thead>
        <tbody>
        @for(FaultView fault : Limits.truncateRows(page.faults()))
          <tr>
            <td>${fault.formatLabel()}</td>
            <td class="time">${fault.formatStart()}</td>
            <td class="time">${fault.formatLateness()}</td>
            <td class="time">${fault.formatEnd()}</td>
            <td><span class="badge ${fault.record().state().toString()}">${fault.record().state().toString()}</span>
              @if(!fault.record().effective())<span class="badge unknown">no effect</span>@endif
            </td>
            <td class="note">${fault.formatDetail()}</td>
          </tr>
        @endfor
        </tbody>
      </table>
    </div>
    @template.omittedRows(rowCount = page.faults().size())
  @endif
</section>
@if(!exits.isEmpty())
  <section id="exits">
    <h2>Unplanned process exits: ${exits.size()}</h2>
    <div class="scroll tall">
      <table>
        <thead><tr><th>Time</th><th>Process</th><th>Agent</th><th>Reason</th></tr></thead>
        <tbody>
        @for(var exit : Limits.truncateRows(exits))
          <tr>
            <td class="time">${page.axis().formatElapsedTime(exit.timeMillis() * 1000)}</td>
            <td>${exit.role().toString()} ${exit.name()}</td>
            <td>${exit.agent()}</td>
            <td>${Limits.truncateText(exit.reason())}</td>
          </tr>
        @endfor
        </tbody>
      </table>
    </div>
    @template.omittedRows(rowCount = exits.size())
  </section>
@endif
@if(!replacements.isEmpty())
  <section id="replacements">
    <h2>Replaced recorders: ${replacements.size()}</h2>
    <ul>
    @for(var replacement : Limits.truncateRows(replacements))
      <li>${page.axis().formatElapsedTime(replacement.timeMillis() * 1000)}: ${replacement.location().name()} moved to ${replacement.location().agent()}</li>
    @endfor
    </ul>
    @template.omittedRows(rowCount = replacements.size())
  </section>
@endif

@import io.isoproof.history.Gap
@import io.isoproof.report.ExplainHint
@import io.isoproof.report.Report
@import io.isoproof.report.html.FaultView
@import io.isoproof.report.html.Limits
@import io.isoproof.run.log.FaultRecord
@param Report report
!{var stuckFaults = report.listStuckFaults();}
!{var gaps = report.result().gaps();}
@for(var check : report.listHealthChecks())
  @if(check.hasFailed())
    <section id="health-${check.name()}" class="panel invalid">
      <h2>Failed health check: ${check.name()}</h2>
      <p class="scroll">${check.detail()}</p>
    </section>
  @endif
@endfor
@if(!stuckFaults.isEmpty())
  <section id="stuck-faults" class="panel invalid">
    <h2>Stuck faults: ${stuckFaults.size()}</h2>
    <ul class="scroll">
      @for(FaultRecord fault : Limits.truncateRows(stuckFaults))
        <li><strong>${FaultView.formatLabel(fault)}</strong> is not healed: ${FaultView.formatDetail(fault)}.
          @if(fault.undoCommand() != null)To undo it, run <code class="command">${fault.undoCommand()}</code>@endif</li>
      @endfor
    </ul>
    @template.omittedRows(rowCount = stuckFaults.size())
  </section>
@endif
@if(!gaps.isEmpty())
  <section id="gaps" class="panel unknown">
    <h2>Gaps in the history: ${gaps.size()}</h2>
    <ul class="scroll">
      @for(Gap gap : Limits.truncateRows(gaps))
        <li>${Limits.truncateText(gap.description())}</li>
      @endfor
    </ul>
    @template.omittedRows(rowCount = gaps.size())
  </section>
@endif
@if(ExplainHint.appliesTo(report))
  <p id="explain"><span class="note">For a bug report, run this in the run's directory:</span> <code class="command">${ExplainHint.formatCommand(".")}</code></p>
@endif

@import io.isoproof.run.log.FaultRecord
@import io.isoproof.history.Gap
@import io.isoproof.report.html.AnomalyGroup
@import io.isoproof.report.html.FaultView
@import io.isoproof.report.html.Limits
@import io.isoproof.report.html.ReportPage
@param ReportPage page
!{var result = page.report().result();}
!{var stuckFaults = page.report().runLog().getStuckFaults();}
<nav>
  <strong>Isoproof</strong>
  @if(!page.anomalies().isEmpty())<a href="#anomalies">Anomalies</a>@endif
  @if(!page.plots().isEmpty())<a href="#timeline">Timeline</a>@endif
  <a href="#coverage">Coverage</a>
  @if(page.report().isRun())<a href="#faults">Faults</a>@endif
  <a href="results.json">results.json</a>
</nav>
<header class="panel ${page.report().formatOutcome()}">
  <h1><span id="verdict">${page.report().formatOutcome()}</span> <span class="name">${page.getName()}</span></h1>
  <p id="reason">${result.reason()}</p>
  <p class="note">${String.join(" · ", page.listFacts())}</p>
  @if(page.report().isRun())
    <dl id="run-facts">
      @for(var fact : page.report().describeRun().entrySet())
        <div><dt>${fact.getKey()}:</dt> <dd>${Limits.truncateText(fact.getValue())}</dd></div>
      @endfor
    </dl>
  @endif
  @if(!page.anomalies().isEmpty())
    <ul class="scroll">
      @for(AnomalyGroup group : page.anomalies())
        <li><a href="#${group.type().toString()}">${group.type().toString()}</a>: ${group.type().getDescription()}</li>
      @endfor
    </ul>
  @endif
</header>
@for(var check : page.report().listHealthChecks())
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
        !{var view = new FaultView(fault, page.axis());}
        <li><strong>${view.formatLabel()}</strong> is not healed: ${view.formatDetail()}.
          @if(fault.undoCommand() != null)To undo it, run <code class="command">${fault.undoCommand()}</code>@endif</li>
      @endfor
    </ul>
    @template.omittedRows(rowCount = stuckFaults.size())
  </section>
@endif
@if(!result.gaps().isEmpty())
  <section id="gaps" class="panel unknown">
    <h2>Gaps in the history: ${result.gaps().size()}</h2>
    <ul class="scroll">
      @for(Gap gap : Limits.truncateRows(result.gaps()))
        <li>${Limits.truncateText(gap.description())}</li>
      @endfor
    </ul>
    @template.omittedRows(rowCount = result.gaps().size())
  </section>
@endif

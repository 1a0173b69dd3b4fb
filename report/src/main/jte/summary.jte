@import io.isoproof.report.html.AnomalyGroup
@import io.isoproof.report.html.ReportPage
@param ReportPage page
!{var result = page.report().result();}
<nav>
  <strong>Isoproof</strong>
  @if(!page.anomalies().isEmpty())<a href="#incidents">Incidents</a><a href="#anomalies">Anomalies</a>@endif
  @if(page.report().isRun())<a href="#context">Context</a>@endif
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
    @template.runFacts(report = page.report())
  @endif
  @if(!page.anomalies().isEmpty())
    <ul class="scroll">
      @for(AnomalyGroup group : page.anomalies())
        <li><a href="#${group.type().toString()}">${group.type().toString()}</a>: ${group.type().getDescription()}</li>
      @endfor
    </ul>
  @endif
</header>
@template.problems(report = page.report())

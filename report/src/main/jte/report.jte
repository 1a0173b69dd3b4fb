@import io.isoproof.report.RoleSummary
@import io.isoproof.report.html.AnomalyGroup
@import io.isoproof.report.html.ReportPage
@param ReportPage page
@template.layout(title = page.report().formatOutcome() + ": " + page.getName(), generator = "isoproof", content = @`
  @template.summary(page = page)
  @template.incidents(rows = page.report().listIncidentRows(), proofLink = path -> "#" + path)
  @template.knownAnomalies(rows = page.report().listKnownAnomalyRows())
  @if(!page.anomalies().isEmpty())
    <section id="anomalies">
      <h2>Anomalies</h2>
      @template.anomalyCounts(totals = page.report().listAnomalyTotals())
      @for(AnomalyGroup group : page.anomalies())
        @template.anomalyGroup(group = group)
      @endfor
    </section>
  @endif
  @template.models(page = page)
  @if(page.report().isRun())
    @template.context(report = page.report())
  @endif
  @if(!page.report().listClusters().isEmpty())
    @template.clusters(clusters = page.report().listClusters())
  @endif
  @if(!page.plots().isEmpty())
    @template.timeline(page = page)
  @endif
  @template.coverage(report = page.report())
  @template.workload(report = page.report())
  @if(page.report().isRun())
    @template.faults(page = page)
    @template.resources(roles = RoleSummary.summarizeRoles(page.report().runLog().getSamples()))
  @endif
  @if(!page.permittedAnomalies().isEmpty())
    <section id="permitted">
      <h2>Anomalies that only other models forbid</h2>
      <p class="note">They do not affect the verdict.</p>
      @for(AnomalyGroup group : page.permittedAnomalies())
        <details>
          <summary>${group.type().toString()}</summary>
          @template.anomalyGroup(group = group)
        </details>
      @endfor
    </section>
  @endif
`)

@import io.isoproof.report.CellResult
@import io.isoproof.report.Formats
@import io.isoproof.report.MergedReport
@import io.isoproof.report.ProofFile
@import io.isoproof.report.html.HtmlReport
@import io.isoproof.report.html.Limits
@param MergedReport report
!{var name = report.findDetails().orElseThrow().run().formatTitle();}
@template.layout(title = report.formatOutcome() + ": " + name, generator = "isoproof", content = @`
  <nav>
    <strong>Isoproof</strong>
    @if(!report.listProofFiles().isEmpty())<a href="#incidents">Incidents</a><a href="#anomalies">Anomalies</a>@endif
    <a href="#context">Context</a>
    <a href="#cells">Cells</a>
    <a href="#clusters">Clusters</a>
    <a href="results.json">results.json</a>
  </nav>
  <header class="panel ${report.formatOutcome()}">
    <h1><span id="verdict">${report.formatOutcome()}</span> <span class="name">${name}</span></h1>
    <p id="reason">${report.result().reason()}</p>
    <p class="note">${Formats.formatCount(report.result().statistics().transactionCount())} transactions</p>
    @template.runFacts(report = report)
  </header>
  @template.problems(report = report)
  @template.incidents(rows = report.listIncidentRows(), proofLink = path -> path.replace(ProofFile.DIRECTORY + "/", HtmlReport.FILE_NAME + "#" + ProofFile.DIRECTORY + "/"))
  @template.knownAnomalies(rows = report.listKnownAnomalyRows())
  @if(!report.listProofFiles().isEmpty())
    <section id="anomalies">
      <h2>Anomalies</h2>
      @template.anomalyCounts(totals = report.listAnomalyTotals())
      <ul>
        @for(CellResult cell : report.listCells())
          @for(ProofFile file : cell.shortestProofs())
            !{var type = file.proof().type();}
            <li><a href="${cell.resolvePath(HtmlReport.FILE_NAME)}#${type.toString()}">${type.toString()} in ${cell.cell().name()}</a>: ${type.getDescription()}</li>
          @endfor
        @endfor
      </ul>
    </section>
  @endif
  @template.context(report = report)
  <section id="cells">
    <h2>Cells: ${report.listCells().size()}</h2>
    <p class="note">Each cell's own report has its anomalies, plots, faults and resource use.</p>
    <table>
      <thead><tr><th>Cell</th><th>Outcome</th><th>Clusters</th><th>Agents</th><th>Detail</th></tr></thead>
      <tbody>
      @for(CellResult cell : report.listCells())
        <tr id="${cell.cell().name()}">
          <td>@if(cell.hasResults())<a href="${cell.resolvePath(HtmlReport.FILE_NAME)}">${cell.cell().name()}</a>@else${cell.cell().name()}@endif</td>
          <td><span class="badge ${cell.formatOutcome()}">${cell.formatOutcome()}</span></td>
          <td>${cell.describeClusters()}</td>
          <td>${cell.cell().agents().size()}</td>
          <td>@if(!cell.hasResults())No result. @endif${Limits.truncateText(cell.reason())}</td>
        </tr>
      @endfor
      </tbody>
    </table>
  </section>
  @template.clusters(clusters = report.listClusters())
  @template.workload(report = report)
`)

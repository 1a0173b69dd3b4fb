@import io.isoproof.report.html.CampaignPage
@import io.isoproof.report.html.Limits
@import io.isoproof.report.html.RunSummary
@param CampaignPage page
@template.layout(title = page.outcome() + ": " + page.name(), generator = "isoproof-campaign", content = @`
  <nav><strong>Isoproof</strong><a href="#tests">Tests</a><a href="#runs">Runs</a></nav>
  <header class="panel ${page.outcome()}">
    <h1><span id="verdict">${page.outcome()}</span> <span class="name">${page.name()}</span></h1>
    <p id="reason">${page.reason()}</p>
  </header>
  <section id="tests">
    <h2>Tests</h2>
    <table>
      <thead><tr><th>Test</th><th>Outcome</th><th>Runs</th><th>Detail</th></tr></thead>
      <tbody>
      @for(CampaignPage.TestRow test : page.tests())
        <tr>
          <td>${test.title()}</td>
          <td><span class="badge ${test.outcome()}">${test.outcome()}</span></td>
          <td>
            @for(RunSummary run : test.runs())
              <a class="badge ${run.verdict()}" href="${run.formatLink()}" title="${run.title()}">${run.verdict()}</a>
            @endfor
          </td>
          <td>${Limits.truncateText(test.detail())}</td>
        </tr>
      @endfor
      </tbody>
    </table>
  </section>
  <section id="runs">
    <h2>Runs of all campaigns</h2>
    @template.runTable(index = page.index())
  </section>
`)

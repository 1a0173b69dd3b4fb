@import io.isoproof.report.CheckReport
@import io.isoproof.report.html.Coverage
@param CheckReport report
<section id="coverage">
  <h2>Coverage</h2>
  <table>
    @for(Coverage.Figure figure : Coverage.listFigures(report))
      <tr><th scope="row">${figure.name()}</th><td>${figure.value()}</td><td class="note">${figure.meaning()}</td></tr>
    @endfor
  </table>
</section>

@import io.isoproof.report.html.RunIndex
@param RunIndex index
@template.layout(title = "Isoproof runs", generator = RunIndex.GENERATOR, content = @`
  <nav><strong>Isoproof</strong></nav>
  <h1>Runs</h1>
  @template.runTable(index = index)
`)

@import io.isoproof.report.Report
@import io.isoproof.report.html.Limits
@param Report report
<dl id="run-facts">
  @for(var fact : report.describeRun().entrySet())
    <div><dt>${fact.getKey()}:</dt> <dd>${Limits.truncateText(fact.getValue())}</dd></div>
  @endfor
</dl>

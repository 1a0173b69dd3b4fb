@import io.isoproof.report.Report
@param Report report
<section id="context">
  <h2>What was tested</h2>
  <table>
    @for(var fact : report.describeContext().entrySet())
      <tr>
        <th class="time">${fact.getKey()}</th>
        <td>@if(fact.getKey().equals("Replay"))<code class="command">${fact.getValue()}</code>@else${fact.getValue()}@endif</td>
      </tr>
    @endfor
  </table>
</section>

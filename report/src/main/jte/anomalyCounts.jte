@import io.isoproof.report.AnomalyTotal
@import io.isoproof.report.html.Limits
@import java.util.List
@param List<AnomalyTotal> totals
@if(!totals.isEmpty())
  <div class="scroll tall">
    <table id="anomaly-counts">
      <thead><tr><th>Type</th><th>Total</th><th>By the node of the write</th><th>By kinds of edge</th></tr></thead>
      <tbody>
      @for(AnomalyTotal total : totals)
        <tr>
          <td>${total.type().toString()}</td>
          <td>${total.formatTotal()}</td>
          <td>${Limits.truncateText(total.formatNodes())}</td>
          <td>${total.formatEdgeKinds()}</td>
        </tr>
      @endfor
      </tbody>
    </table>
  </div>
  <p class="note">Only a few examples of each type have a proof. A pair is a cycle of two transactions.</p>
@endif

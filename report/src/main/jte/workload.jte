@import io.isoproof.report.Formats
@import io.isoproof.report.Report
@import io.isoproof.report.RunDetails
@import io.isoproof.report.TransactionFacts
@import io.isoproof.report.html.Limits
@import io.isoproof.run.outcome.TransactionCounts
@param Report report
!{var counts = report.findDetails().map(RunDetails::workload).orElse(TransactionCounts.EMPTY);}
@if(!counts.shapes().isEmpty())
  <section id="workload">
    <h2>Transactions by shape, node and error</h2>
    <p class="note">Without the final sweep. If a plugin does not identify conflicts, they count as other failures.</p>
    <div class="scroll tall">
      <table id="shapes">
        <thead><tr><th>Shape</th><th>Committed</th><th>Conflicts</th><th>Conflict share</th><th>Other failures</th><th>Indeterminate</th></tr></thead>
        <tbody>
        @for(var shape : counts.shapes())
          <tr>
            <td>${shape.name()}</td>
            <td>${Formats.formatCount(shape.okCount())}</td>
            <td>${Formats.formatCount(shape.conflictCount())}</td>
            <td>${TransactionFacts.formatContention(shape)}</td>
            <td>${Formats.formatCount(shape.failCount())}</td>
            <td>${Formats.formatCount(shape.indeterminateCount())}</td>
          </tr>
        @endfor
        </tbody>
      </table>
    </div>
    <div class="scroll tall">
      <table id="nodes">
        <thead><tr><th>Node</th><th>Committed</th><th>As a replica</th></tr></thead>
        <tbody>
        @for(var node : Limits.truncateRows(TransactionFacts.sortNodes(counts)))
          <tr>
            <td>${node.name()}</td>
            <td>${Formats.formatCount(node.okCount())}</td>
            <td>${Formats.formatCount(node.replicaOkCount())}</td>
          </tr>
        @endfor
        </tbody>
      </table>
    </div>
    @template.omittedRows(rowCount = counts.nodes().size())
    @if(!counts.errors().isEmpty())
      <div class="scroll tall">
        <table id="errors">
          <thead><tr><th>Error, other than a conflict</th><th>Failed</th><th>Indeterminate</th></tr></thead>
          <tbody>
          @for(var error : counts.errors())
            <tr>
              <td>${error.kind()}</td>
              <td>${Formats.formatCount(error.failCount())}</td>
              <td>${Formats.formatCount(error.indeterminateCount())}</td>
            </tr>
          @endfor
          </tbody>
        </table>
      </div>
    @endif
  </section>
@endif

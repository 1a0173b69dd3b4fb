@import io.isoproof.report.html.AnomalyView
@import io.isoproof.report.html.Limits
@import io.isoproof.report.html.TimeAxis
@param AnomalyView view
<table class="transactions">
  <thead><tr><th>Transaction</th><th>Operations</th><th>Outcome</th><th>Node</th><th>Time</th></tr></thead>
  <tbody>
  @for(var labelled : view.explanation().transactions())
    !{var transaction = labelled.transaction();}
    <tr>
      <td><b>${labelled.label()}</b>@if(transaction.sweep()) (final sweep)@endif
        <div class="note">ID ${transaction.id()}, process ${Limits.truncateText(transaction.process().toString())}</div>
        @if(transaction.databaseTransactionId() != null)<div class="note">database ID ${Limits.truncateText(transaction.databaseTransactionId())}</div>@endif
      </td>
      <td class="operations">@for(var operation : labelled.operations())<span>@template.sentence(sentence = operation)</span> @endfor</td>
      <td>${AnomalyView.formatOutcome(transaction)}
        @if(transaction.error() != null)<div class="note">${Limits.truncateText(transaction.error())}</div>@endif
      </td>
      <td>${transaction.node() == null ? "–" : Limits.truncateText(transaction.node())}</td>
      <td class="time">${view.formatInterval(transaction.timing())}
        <div class="note">${TimeAxis.formatCalendarTime(transaction.timing().wallStartMicros())}</div>
      </td>
    </tr>
  @endfor
  </tbody>
</table>

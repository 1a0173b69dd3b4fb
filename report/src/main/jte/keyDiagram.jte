@import io.isoproof.report.html.AnomalyView
@import io.isoproof.report.html.Limits
@param AnomalyView view
<figure class="key-diagram">
  <div class="rows">
    @for(var labelled : view.explanation().transactions())
      !{var operations = view.listOperationsOnKey(labelled);}
      !{var outcome = AnomalyView.formatOutcome(labelled.transaction());}
      @if(!operations.isEmpty())
        <div class="actor ${outcome}"><b>${labelled.label()}</b> ${outcome}</div>
        <div>
          @for(var operation : operations)
            <div class="message ${AnomalyView.isRead(operation) ? "read" : "append"}">@template.sentence(sentence = operation)</div>
          @endfor
        </div>
      @endif
    @endfor
  </div>
  <div class="actor">key <code>${Limits.truncateText(view.findKey().text())}</code></div>
</figure>

@import io.isoproof.proof.explain.Sentence
@import io.isoproof.proof.explain.Span
@import io.isoproof.report.html.Limits
@param Sentence sentence
@for(Span span : sentence.spans())<%--
  --%>!{String text = Limits.truncateText(span.text());}<%--
  --%>@if(span.kind() == Span.Kind.TEXT)${text}<%--
  --%>@elseif(span.kind() == Span.Kind.TRANSACTION)<b>${text}</b><%--
  --%>@elseif(span.kind() == Span.Kind.WITNESS)<mark>${text}</mark><%--
  --%>@else<code>${text}</code>@endif<%--
--%>@endfor

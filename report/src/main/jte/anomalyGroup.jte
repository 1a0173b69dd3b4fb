@import io.isoproof.report.ProofFile
@import io.isoproof.report.html.AnomalyGroup
@param AnomalyGroup group
!{var examples = group.renderedExamples();}
<article id="${group.type().toString()}">
  <h3>${group.type().toString()} <span class="description">${group.type().getDescription()}</span></h3>
  <%-- anomaly.jte rendered the examples, so their text is already escaped. --%>
  @if(!examples.isEmpty())
    $unsafe{examples.getFirst()}
  @endif
  @if(examples.size() > 1)
    <details>
      <summary>More examples: ${examples.size() - 1}</summary>
      @for(String example : examples.subList(1, examples.size()))
        $unsafe{example}
      @endfor
    </details>
  @endif
  @if(!group.omittedFiles().isEmpty())
    <p class="note omitted">Too large for this page; <code>isoproof verify</code> checks them:
      @for(ProofFile file : group.omittedFiles())
        <a id="${file.path()}" href="${file.path()}">${file.path()}</a>
      @endfor
    </p>
  @endif
</article>

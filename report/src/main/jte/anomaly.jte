@import io.isoproof.report.html.AnomalyView
@import io.isoproof.report.html.CycleDiagram
@import io.isoproof.run.schedule.ClusterNames
@param AnomalyView view
!{var explanation = view.explanation();}
<div class="anomaly" id="${view.file().path()}">
  @if(view.incident() != null)
    <p>From <a href="#incident-${view.incident().number()}">incident ${view.incident().number()}</a></p>
  @endif
  @if(!view.clusterIndexes().isEmpty())
    <p>In <strong>${ClusterNames.describeClusters(view.clusterIndexes())}</strong></p>
  @endif
  @if(view.file().describeShapes().isPresent())
    <p class="note">${view.file().describeShapes().get()}</p>
  @endif
  <div class="argument">
    @if(explanation.type().isCycle())
      @template.cycleDiagram(diagram = new CycleDiagram(explanation))
    @else
      @template.keyDiagram(view = view)
    @endif
    <div>
      <ol>
        @for(var step : explanation.steps())
          <li class="${step.arrow() == null ? "fact" : step.arrow().kind()}">@template.sentence(sentence = step.sentence())</li>
        @endfor
      </ol>
      <p class="conclusion">@template.sentence(sentence = explanation.conclusion())</p>
    </div>
  </div>
  @template.transactions(view = view)
  @if(!view.faults().isEmpty())
    <p class="active-faults"><span class="note">Faults active then:</span> ${view.describeActiveFaults()}</p>
  @endif
  <p><span class="note">Verify the <a href="${view.file().path()}">proof</a>:</span> <code class="command">${view.verifyCommand()}</code></p>
</div>

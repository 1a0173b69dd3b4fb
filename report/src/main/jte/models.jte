@import io.isoproof.proof.ConsistencyModel
@import io.isoproof.proof.OrderScope
@import io.isoproof.report.html.ReportPage
@param ReportPage page
!{var result = page.report().result();}
<section id="models" aria-label="Verdict for each consistency model">
  @for(OrderScope scope : OrderScope.values())
    <div>
      <h3>${ReportPage.describeScope(scope)}</h3>
      @for(ConsistencyModel model : page.listModels(scope))
        <p id="model-${model.toString()}">
          <span class="badge ${page.formatModelVerdict(model)}">${page.formatModelVerdict(model)}</span>
          @if(result.models().contains(model))<strong>${model.toString()}</strong> <span class="note">claimed</span>@else${model.toString()}@endif
        </p>
      @endfor
    </div>
  @endfor
</section>
@if(!page.report().hasCheckedAllModels())
  <p class="note">For a verdict on every model, check again with <code>--all-models</code>.</p>
@endif

@import io.isoproof.report.html.Limits
@param int rowCount
@if(rowCount > Limits.MAX_TABLE_ROWS)
  <p class="note">results.json lists ${rowCount - Limits.MAX_TABLE_ROWS} more.</p>
@endif

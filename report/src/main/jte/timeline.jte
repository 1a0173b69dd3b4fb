@import io.isoproof.report.html.ReportPage
@import io.isoproof.report.html.Templates
@param ReportPage page
<section id="timeline" data-plots="${page.formatPlotJson()}">
  <h2>Timeline</h2>
  <div class="toolbar">
    <span id="fault-legend"></span>
    <span id="cursor-faults"></span>
    <span class="note">Drag to zoom. Showing <span id="time-range"></span>.</span>
    <button id="reset-zoom" type="button">Reset zoom</button>
  </div>
</section>
<style>$unsafe{Templates.readUplotResource("dist/uPlot.min.css")}</style>
<script>$unsafe{"/* uPlot: " + Templates.readUplotResource("LICENSE") + " */" + Templates.readUplotResource("dist/uPlot.iife.min.js")}</script>
<script>$unsafe{Templates.readResource("report.js")}</script>

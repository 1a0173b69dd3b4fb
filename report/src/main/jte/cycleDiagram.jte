@import io.isoproof.report.html.CycleDiagram
@param CycleDiagram diagram
!{var arrows = diagram.getArrows();}
<svg class="cycle" width="${diagram.getWidth()}" viewBox="${diagram.formatViewBox()}" role="img" aria-label="A cycle of ${arrows.size()} transactions">
  @for(int index = 0; index < arrows.size(); index++)
    !{var arrow = arrows.get(index);}
    <g class="edge ${arrow.kind()}">
      <title>${arrow.fromLabel()} to ${arrow.toLabel()}: ${arrow.kind()} dependency</title>
      <path d="${diagram.formatArcPath(index)}"></path>
      <polygon points="2,0 -10,-5 -10,5" transform="${diagram.formatArrowheadTransform(index)}"></polygon>
      <text transform="${diagram.formatTransform(index + 0.5)}">${index + 1}. ${CycleDiagram.describeKind(arrow.kind())}</text>
    </g>
    <g class="node" transform="${diagram.formatTransform(index)}">
      <circle r="${CycleDiagram.NODE_RADIUS}"></circle>
      <text>${arrow.fromLabel()}</text>
    </g>
  @endfor
</svg>

package io.isoproof.run.config;

import java.io.Reader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.common.Anchor;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.common.ScalarStyle;
import org.snakeyaml.engine.v2.composer.Composer;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.parser.ParserImpl;
import org.snakeyaml.engine.v2.scanner.StreamReader;

/**
 * Composes a YAML document, and keeps each one-line mapping as shared templates until it is read. A
 * schedule file has a million such mappings, whose nodes and marks would take several gigabytes.
 * Owned by one thread.
 */
final class CompactComposer extends Composer {
  private static final int[] NO_SNIPPET = new int[0];

  private final Map<Template, Template> internedTemplates = new HashMap<>();

  /** A node without its position. */
  private interface Template {
    Node createNode(Optional<Mark> mark);
  }

  private record ScalarTemplate(Tag tag, String value, ScalarStyle style) implements Template {
    @Override
    public Node createNode(Optional<Mark> mark) {
      return new ScalarNode(tag, true, value, style, mark, mark);
    }
  }

  private record SequenceTemplate(Tag tag, List<Template> elements) implements Template {
    @Override
    public Node createNode(Optional<Mark> mark) {
      List<Node> nodes = elements.stream().map(element -> element.createNode(mark)).toList();
      return new SequenceNode(tag, true, nodes, FlowStyle.FLOW, mark, mark);
    }
  }

  private static final class CompactMapping extends MappingNode {
    private final Template[] keysAndValues;

    CompactMapping(Tag tag, Template[] keysAndValues, Optional<Mark> mark) {
      super(tag, true, List.of(), FlowStyle.FLOW, mark, mark);
      this.keysAndValues = keysAndValues;
    }

    @Override
    public List<NodeTuple> getValue() {
      NodeTuple[] tuples = new NodeTuple[keysAndValues.length / 2];
      for (int index = 0; index < tuples.length; index++) {
        tuples[index] =
            new NodeTuple(
                keysAndValues[2 * index].createNode(getStartMark()),
                keysAndValues[2 * index + 1].createNode(getStartMark()));
      }
      return List.of(tuples);
    }
  }

  CompactComposer(LoadSettings settings, Reader reader) {
    super(settings, new ParserImpl(settings, new StreamReader(settings, reader)));
  }

  @Override
  protected Node composeMappingNode(Optional<Anchor> anchor) {
    MappingNode mapping = (MappingNode) super.composeMappingNode(anchor);
    Mark start = mapping.getStartMark().orElseThrow();
    if (anchor.isPresent() || mapping.getEndMark().orElseThrow().getLine() != start.getLine()) {
      return mapping;
    }
    return new CompactMapping(
        mapping.getTag(),
        mapping.getValue().stream()
            .<Template>mapMulti(
                (tuple, sink) -> {
                  sink.accept(createTemplate(tuple.getKeyNode()));
                  sink.accept(createTemplate(tuple.getValueNode()));
                })
            .toArray(Template[]::new),
        Optional.of(
            new Mark(
                start.getName(),
                start.getIndex(),
                start.getLine(),
                start.getColumn(),
                NO_SNIPPET,
                0)));
  }

  /** A node with an anchor stays as it is, because it may be on another line or contain itself. */
  private Template createTemplate(Node node) {
    if (node.getAnchor().isPresent()) {
      return _ -> node;
    }
    return switch (node) {
      case ScalarNode scalar ->
          internedTemplates.computeIfAbsent(
              new ScalarTemplate(scalar.getTag(), scalar.getValue(), scalar.getScalarStyle()),
              template -> template);
      case SequenceNode sequence ->
          new SequenceTemplate(
              sequence.getTag(), sequence.getValue().stream().map(this::createTemplate).toList());
      default -> _ -> node;
    };
  }
}

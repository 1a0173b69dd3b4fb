package io.isoproof.systemtests.audit;

import io.isoproof.api.FaultContext;
import io.isoproof.api.NodeFaultType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Makes a plugin's fault observable: the file {@code RUN_ID.NODE.FAULT_ID.fault} among the {@link
 * SharedFiles} exists from before the application until after the undo.
 */
record MarkingFault(NodeFaultType delegate) implements NodeFaultType {
  /** The name of the same file in a shell command of a fault. */
  static final String SHELL_FILE_NAME = "$ISOPROOF_RUN_ID.$ISOPROOF_NODE.$ISOPROOF_FAULT_ID.fault";

  static List<FaultEffect> readEffects(List<Path> files) {
    return files.stream()
        .map(file -> file.getFileName().toString().split("\\.", -1))
        .filter(parts -> parts[parts.length - 1].equals("fault"))
        .map(parts -> new FaultEffect(FaultEffect.Kind.MARKED, parts[2]))
        .toList();
  }

  @Override
  public String getName() {
    return delegate.getName();
  }

  @Override
  public io.isoproof.api.FaultEffect getEffect() {
    return delegate.getEffect();
  }

  @Override
  public boolean targetsPrimaries() {
    return delegate.targetsPrimaries();
  }

  @Override
  public String applyFault(FaultContext context) throws Exception {
    Files.createFile(resolveMarker(context));
    return delegate.applyFault(context);
  }

  @Override
  public String undoFault(FaultContext context) throws Exception {
    String evidence = delegate.undoFault(context);
    Files.deleteIfExists(resolveMarker(context));
    return evidence;
  }

  private static Path resolveMarker(FaultContext context) throws IOException {
    return Path.of(
        "%s.%s.%d.fault"
            .formatted(
                SharedFiles.formatPathPrefix(context.getCluster()),
                context.getNode().name(),
                context.getFaultId()));
  }
}

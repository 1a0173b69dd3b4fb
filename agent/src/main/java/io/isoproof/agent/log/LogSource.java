package io.isoproof.agent.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Where the nodes of a run write their logs. Every path is absolute. */
public interface LogSource {
  /** Returns the file that receives the node's standard output and standard error. */
  Path resolveOutput(String node);

  /** Returns the node's other logs. Their names may be globs. */
  List<Path> listLogFiles(String node) throws IOException;

  String redactSecrets(String text);
}

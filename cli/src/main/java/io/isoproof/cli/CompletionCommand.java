package io.isoproof.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

/** Prints the shell completion script. */
@Command(
    name = "completion",
    description = "Prints a completion script for Bash and Zsh.",
    footer = {"", "Examples:", "  source <(isoproof completion)"})
public final class CompletionCommand implements Runnable {
  @Override
  public void run() {
    System.out.print(AutoComplete.bash("isoproof", Main.createCommandLine("")));
  }
}

package io.isoproof.core.fault;

import io.isoproof.api.FaultEffect;
import io.isoproof.api.FaultParameter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A kind of fault that a user defines with shell commands. */
public class CommandFaultDeclaration extends NodeFaultDeclaration {
  protected static final FaultParameter STOP =
      new FaultParameter.Choice("stop", List.of("clean", "kill"));

  private final Map<String, String> localOptions;

  /** {@code localOptions} has the commands, under the names of {@link FaultCommand}. */
  public CommandFaultDeclaration(
      String kind, FaultEffect effect, Map<String, String> localOptions) {
    super(kind, effect, effect == FaultEffect.STOPS_NODE ? List.of(STOP) : List.of());
    this.localOptions = localOptions;
  }

  /** The heal command is required, so that a lost option never looks like a successful heal. */
  @Override
  public final Optional<String> findMissingRequirement() {
    return Stream.of(FaultCommand.APPLY, FaultCommand.HEAL)
        .filter(command -> !hasCommand(command))
        .findFirst()
        .map(
            command ->
                "the local option %s is not set. Set it%s"
                    .formatted(
                        command.formatOptionName(getName()),
                        command == FaultCommand.HEAL
                            ? ", to 'true' if nothing must be undone"
                            : ", or on a fleet add the kind's jar to the agent's plugin-jars"));
  }

  protected final boolean hasCommand(FaultCommand command) {
    return !getCommand(command).isBlank();
  }

  protected final String getCommand(FaultCommand command) {
    return localOptions.getOrDefault(command.formatOptionName(getName()), "");
  }
}

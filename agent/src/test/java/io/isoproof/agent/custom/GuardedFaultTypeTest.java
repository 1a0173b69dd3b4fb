package io.isoproof.agent.custom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.NodeFaultType;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GuardedFaultTypeTest {
  private final List<String> steps = new CopyOnWriteArrayList<>();
  private FaultContext context;

  @BeforeEach
  void createContext(@TempDir Path directory) {
    context =
        (FaultContext)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {FaultContext.class},
                (_, _, _) -> directory.resolve("faults/1.n1"));
  }

  private GuardedFaultType createType(Duration timeout, Callable<String> application) {
    NodeFaultType type =
        new NodeFaultType() {
          @Override
          public String getName() {
            return "evict";
          }

          @Override
          public FaultEffect getEffect() {
            return FaultEffect.IMPAIRS_NODE;
          }

          @Override
          public String applyFault(FaultContext ignored) throws Exception {
            String evidence = application.call();
            steps.add("apply");
            return evidence;
          }

          @Override
          public String undoFault(FaultContext ignored) {
            steps.add("undo");
            return "undone";
          }
        };
    return new GuardedFaultType(type, timeout, text -> text.replace("secret", "[redacted]"));
  }

  @Test
  void faultStaysStuckWhileATimedOutApplicationCanStillTakeEffect() throws Exception {
    CompletableFuture<String> result = new CompletableFuture<>();
    GuardedFaultType type = createType(Duration.ofMillis(1), result::join);

    assertThatThrownBy(() -> type.applyFault(context))
        .hasMessage("the application of evict did not finish within 0.001 s");
    assertThatThrownBy(() -> type.undoFault(context)).hasMessageContaining("ignores the interrupt");
    assertThat(steps).isEmpty();

    assertThat(context.getStateDirectory()).exists();
    result.complete("applied late");
  }

  @Test
  void undoRunsOnceAndOnlyAfterAnApplicationHasBegun() throws Exception {
    GuardedFaultType type = createType(Duration.ofMinutes(1), () -> "used secret");
    type.undoFault(context);

    assertThat(type.applyFault(context)).isEqualTo("used [redacted]");
    GuardedFaultType restarted = createType(Duration.ofMinutes(1), () -> "");
    restarted.undoFault(context);
    restarted.undoFault(context);

    assertThat(steps).containsExactly("apply", "undo");
  }

  @Test
  void errorOfThePluginBecomesARedactedFailure() {
    GuardedFaultType type =
        createType(
            Duration.ofMinutes(1),
            () -> {
              throw new NoClassDefFoundError("secret");
            });

    assertThatThrownBy(() -> type.applyFault(context))
        .isInstanceOf(IOException.class)
        .hasMessage("java.lang.NoClassDefFoundError: [redacted]")
        .hasNoCause();
  }

  @Test
  void endOfTheRunInterruptsAHangingStep() {
    GuardedFaultType type = createType(Duration.ofDays(1), new CompletableFuture<String>()::get);
    type.shortenSteps();

    assertThatThrownBy(() -> type.applyFault(context)).hasMessageEndingWith("within 5.0 s");
  }
}

package io.isoproof.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.isoproof.api.Database;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DatabaseHandlesTest {
  @Test
  void launcherCallThatHangsFails() {
    CompletableFuture<String> hungCall = new CompletableFuture<>();

    assertThatIOException()
        .isThrownBy(
            () -> DatabaseHandles.callLauncher("prepareStart", hungCall::join, Duration.ZERO))
        .withMessageContaining("prepareStart did not return");
    hungCall.complete("");
  }

  @Test
  void repeatsAnOpenCallThatHangs() {
    Database expected = (_, _) -> _ -> {};
    CompletableFuture<Database> hungCall = new CompletableFuture<>();
    AtomicBoolean hasHung = new AtomicBoolean();

    Database database =
        DatabaseHandles.openDatabase(
            () -> hasHung.getAndSet(true) ? expected : hungCall.join(), Duration.ofSeconds(2));

    assertThat(database).isSameAs(expected);
    hungCall.complete(expected);
  }
}

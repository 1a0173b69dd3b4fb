package io.isoproof.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.api.Database;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DatabaseHandlesTest {
  @Test
  void hungReadinessCheckReleasesItsThread() throws Exception {
    CompletableFuture<Thread> caller = new CompletableFuture<>();
    Callable<Boolean> hungCheck =
        () -> {
          caller.complete(Thread.currentThread());
          return new CountDownLatch(1).await(1, TimeUnit.HOURS);
        };

    assertThatThrownBy(() -> DatabaseHandles.checkReadiness(hungCheck, Duration.ofSeconds(1)))
        .hasMessageContaining("isReady did not return");

    assertThat(caller.get(1, TimeUnit.MINUTES).join(Duration.ofMinutes(1))).isTrue();
  }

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

package io.isoproof.databases.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.MicroOperation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends a node process one request whose results arrive in two frames. */
@Timeout(120)
class EarlyResultsTest {
  private static final int KEY_COUNT = 8;
  private static final int WRITERS_PER_KEY = 3;

  @ParameterizedTest
  @ValueSource(strings = {"majority", "local"})
  void eachTransactionOfAMixedRequestGetsItsOwnResult(String readConcern, @TempDir Path directory)
      throws Exception {
    try (var cluster = new LocalCluster(directory, 1, Map.of("read-concern", readConcern));
        Client client =
            cluster
                .getDatabase()
                .openClient(cluster.getNodes().getFirst(), Duration.ofSeconds(100));
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      // The transactions queue up until the node has started, and then share one request.
      List<Future<Boolean>> commits = new ArrayList<>();
      List<Future<long[]>> reads = new ArrayList<>();
      for (int index = 0; index < KEY_COUNT * WRITERS_PER_KEY; index++) {
        var append = new MicroOperation.Append(index / WRITERS_PER_KEY, index);
        commits.add(executor.submit(() -> tryAppend(client, append)));
        reads.add(executor.submit(() -> readKey(client, KEY_COUNT)));
      }
      cluster.startNodes(cluster.getNodes());

      int commitCount = 0;
      for (int index = 0; index < commits.size(); index++) {
        assertThat(reads.get(index).get()).isEmpty();
        if (commits.get(index).get()) {
          assertThat(readKey(client, index / WRITERS_PER_KEY)).containsExactly(index);
          commitCount++;
        }
      }
      assertThat(commitCount).isEqualTo(KEY_COUNT);
    }
  }

  private static boolean tryAppend(Client client, MicroOperation.Append append) throws Exception {
    var read = new MicroOperation.Read(append.key());
    if (Workers.runTransaction(client, List.of(append, read)) == ErrorOutcome.FAILED) {
      return false;
    }
    assertThat(read.getResult()).containsExactly(append.value());
    return true;
  }

  private static long[] readKey(Client client, long key) throws Exception {
    var read = new MicroOperation.Read(key);
    assertThat(Workers.runTransaction(client, List.of(read))).isNull();
    return read.getResult();
  }
}

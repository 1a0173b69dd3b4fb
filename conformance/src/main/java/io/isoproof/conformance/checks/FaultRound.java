package io.isoproof.conformance.checks;

import io.isoproof.agent.os.Polling;
import io.isoproof.conformance.proxy.FaultProxy;
import io.isoproof.conformance.proxy.ProxyFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * Applies one fault while several clients run transactions without pause. The fault hits each
 * client at another step of its transaction, and some of them at the commit, whatever the wire
 * protocol. Thread-safe.
 */
final class FaultRound {
  private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(100);

  /** Lets the clients leave the lockstep in which they start. */
  private static final Duration WARM_UP_DURATION = Duration.ofMillis(100);

  private final List<AppendingClient> clients;
  private final Set<AppendingClient> committedClients = ConcurrentHashMap.newKeySet();
  private final List<Attempt> attempts = new CopyOnWriteArrayList<>();
  private final List<String> permanentErrors = new CopyOnWriteArrayList<>();
  private volatile boolean recording;
  private volatile boolean faultApplied;

  /**
   * What the clients reported.
   *
   * @param effective whether the fault affected any data
   * @param permanentErrors the errors of clients that committed before the fault but not after it
   */
  record Result(boolean effective, List<Attempt> attempts, List<String> permanentErrors) {}

  private interface ClientTask {
    void run(AppendingClient client) throws Exception;
  }

  FaultRound(List<AppendingClient> clients) {
    this.clients = clients;
  }

  Result runRound(FaultProxy proxy, ProxyFault fault, PluginCalls calls) throws Exception {
    List<Future<Boolean>> tasks = startTasks(this::appendUntilFault);
    Polling.waitUntil(calls.retryTimeout(), () -> !committedClients.isEmpty());
    // Clients of a read-only node never commit.
    Polling.waitUntil(calls.transactionTimeout(), () -> committedClients.size() == clients.size());
    Thread.sleep(WARM_UP_DURATION);
    recording = true;
    proxy.applyFault(fault);
    faultApplied = true;
    awaitTasks(tasks);
    boolean effective = proxy.healFault();
    awaitTasks(startTasks(this::recoverAndClose));
    return new Result(effective, attempts, permanentErrors);
  }

  private void appendUntilFault(AppendingClient client) throws Exception {
    for (boolean lastAttempt = false; !lastAttempt; ) {
      lastAttempt = faultApplied;
      if (!client.tryConnect()) {
        Thread.sleep(RECONNECT_INTERVAL);
        continue;
      }
      Attempt attempt = client.runAttempt();
      if (recording) {
        attempts.add(attempt);
        lastAttempt |= !attempt.isAcknowledged();
      } else if (attempt.isAcknowledged()) {
        committedClients.add(client);
      }
    }
  }

  private void recoverAndClose(AppendingClient client) throws Exception {
    if (committedClients.contains(client)) {
      client.findPermanentError().ifPresent(permanentErrors::add);
    }
    client.closeClient();
  }

  private List<Future<Boolean>> startTasks(ClientTask task) {
    List<Future<Boolean>> futures = new ArrayList<>();
    for (AppendingClient client : clients) {
      FutureTask<Boolean> future =
          new FutureTask<>(
              () -> {
                task.run(client);
                return true;
              });
      Thread.startVirtualThread(future);
      futures.add(future);
    }
    return futures;
  }

  private static void awaitTasks(List<Future<Boolean>> tasks)
      throws ExecutionException, InterruptedException {
    for (Future<Boolean> task : tasks) {
      task.get();
    }
  }
}

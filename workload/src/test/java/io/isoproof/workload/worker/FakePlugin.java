package io.isoproof.workload.worker;

import io.isoproof.api.Client;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.ListScan;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.PluginOption;
import io.isoproof.api.Query;
import io.isoproof.api.Transaction;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.net.ConnectException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** An in-memory serial database. */
final class FakePlugin implements DatabasePlugin {
  final AtomicLong transactionCount = new AtomicLong();

  /** Runs before each transaction, and may throw or block. */
  volatile Client interceptor = _ -> {};

  /** The node whose reads return empty lists, or -1. */
  volatile int staleNodeIndex = -1;

  volatile boolean pinsReads;
  volatile boolean offersReplies;
  final AtomicLong knownReplyCount = new AtomicLong();

  volatile int maxScanKeyCount = 1_000;

  /** The key whose next read returns an element that nothing appended, or -1. */
  final AtomicLong onceCorruptKey = new AtomicLong(-1);

  volatile long[] corruptList = {-1};

  /** The key for which queries return no row, or -1. */
  volatile long keyWithoutIndexEntry = -1;

  /** Receives the name of each plugin method that is called, and may block. */
  volatile Consumer<String> callListener = _ -> {};

  private final Map<Long, LongList> lists = new HashMap<>();
  private final Set<Long> keysWithUnreadAppend = new HashSet<>();

  @Override
  public String getName() {
    return "fake";
  }

  @Override
  public List<PluginOption> getOptions() {
    return List.of(PluginOption.ofSecret("password", "The password."));
  }

  @Override
  public Database openDatabase(Cluster cluster) {
    return new Database() {
      @Override
      public void loadDriver(int clientCount) {
        callListener.accept("loadDriver");
      }

      @Override
      public Client openClient(Node node, Duration timeout) {
        callListener.accept("openClient");
        return new FakeClient();
      }

      @Override
      public Optional<Client> openPinnedClient(Node node, Duration timeout) {
        callListener.accept("openPinnedClient");
        return pinsReads ? Optional.of(new FakeClient()) : Optional.empty();
      }
    };
  }

  private final class FakeClient implements Client {
    @Override
    public void executeTransaction(Transaction transaction) throws Exception {
      transactionCount.incrementAndGet();
      callListener.accept("executeTransaction");
      interceptor.executeTransaction(transaction);
      applyTransaction(transaction);
    }

    @Override
    public void scanLists(ListScan scan) throws Exception {
      if (!offersReplies) {
        executeTransaction(scan.getTransaction());
        return;
      }
      List<MicroOperation.Read> rows =
          Arrays.stream(scan.getKeys()).mapToObj(MicroOperation.Read::new).toList();
      executeTransaction(new Transaction(rows, scan.getTransaction().getNode()));
      String reply = rows.stream().map(row -> Arrays.toString(row.getResult())).toList().toString();
      if (scan.offerReply(StandardCharsets.UTF_8.encode(reply))) {
        knownReplyCount.incrementAndGet();
      } else {
        rows.forEach(row -> scan.visitList(row.key(), row.getResult()));
        scan.finishRows();
      }
    }

    @Override
    public int getMaxScanKeyCount() {
      return maxScanKeyCount;
    }

    @Override
    public ErrorOutcome classifyError(Exception error, Transaction transaction) {
      callListener.accept("classifyError");
      return error instanceof ConnectException ? ErrorOutcome.FAILED : ErrorOutcome.INDETERMINATE;
    }

    @Override
    public boolean isConflict(Exception error) {
      return "conflict".equals(error.getMessage());
    }

    @Override
    public String describeError(Exception error) {
      callListener.accept("describeError");
      return Client.super.describeError(error);
    }

    @Override
    public boolean isConnected() {
      callListener.accept("isConnected");
      return false;
    }

    @Override
    public void close() {
      callListener.accept("close");
    }
  }

  synchronized Set<Long> getKeysWithUnreadAppend() {
    return Set.copyOf(keysWithUnreadAppend);
  }

  private void answerQuery(MicroOperation.Read read, Query query, LongList list) {
    if (!list.isEmpty() && read.key() != keyWithoutIndexEntry) {
      query.addRow(read.key()).setResult(list.toLongArray());
    }
    if (read.key() == query.getLastKey()) {
      query.finishResult();
    }
  }

  synchronized void applyTransaction(Transaction transaction) {
    for (MicroOperation operation : transaction.getOperations()) {
      LongList list = lists.computeIfAbsent(operation.key(), _ -> new LongArrayList());
      switch (operation) {
        case MicroOperation.Append append -> {
          list.add(append.value());
          keysWithUnreadAppend.add(append.key());
        }
        case MicroOperation.Read read when read.getQuery() != null -> {
          keysWithUnreadAppend.remove(read.key());
          answerQuery(read, read.getQuery(), list);
        }
        case MicroOperation.Read read when transaction.getNode().index() == staleNodeIndex ->
            read.setResult();
        case MicroOperation.Read read when onceCorruptKey.compareAndSet(read.key(), -1) ->
            read.setResult(corruptList);
        case MicroOperation.Read read -> {
          read.setResult(list.toLongArray());
          keysWithUnreadAppend.remove(read.key());
        }
      }
    }
  }
}

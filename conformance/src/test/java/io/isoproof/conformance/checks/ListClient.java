package io.isoproof.conformance.checks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.ListScan;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Query;
import io.isoproof.api.Transaction;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A client of {@link ListServer} that is correct except for one defect. Owned by one thread. */
final class ListClient implements Client {
  private static final int PAGE_SIZE = 100;
  private static final int MAX_ROW_COUNT = 999;

  private final PluginDefect defect;
  private final Node node;
  private final Duration timeout;
  private final String keyPrefix;
  private Socket socket;
  private BufferedReader input;

  ListClient(PluginDefect defect, Node node, Duration timeout, String keyPrefix)
      throws IOException {
    this.defect = defect;
    this.node = node;
    this.timeout = timeout;
    this.keyPrefix = keyPrefix;
    openSocket();
  }

  private void openSocket() throws IOException {
    socket = new Socket(node.host(), node.port());
    socket.setSoTimeout((int) timeout.toMillis());
    input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    if (defect == PluginDefect.ABSENCE_AS_FAILURE_WITH_IDLE_TIMEOUT) {
      sendCommand("idle-timeout " + timeout.toMillis() * 4 / 5);
    }
  }

  String sendCommand(String command) throws IOException {
    socket.getOutputStream().write((command + "\n").getBytes(UTF_8));
    return readReply();
  }

  private String readReply() throws IOException {
    return Optional.ofNullable(input.readLine()).orElseThrow(EOFException::new);
  }

  @Override
  public void executeTransaction(Transaction transaction) throws IOException, InterruptedException {
    try {
      sendTransaction(transaction);
    } catch (IOException e) {
      socket.close();
      if (defect == PluginDefect.IGNORED_TIMEOUT && e instanceof EOFException) {
        new CompletableFuture<>().completeOnTimeout(true, 1, TimeUnit.MINUTES).join();
      }
      if (defect == PluginDefect.DRIVER_RETRY) {
        openSocket();
        sendTransaction(transaction);
      } else if (defect != PluginDefect.SWALLOWED_ERROR
          && !(defect == PluginDefect.SWALLOWED_TIMEOUT_OF_ONE_REQUEST
              && e instanceof SocketTimeoutException)) {
        throw e;
      }
    }
  }

  private void sendTransaction(Transaction transaction) throws IOException, InterruptedException {
    if (defect == PluginDefect.SWALLOWED_TIMEOUT_OF_ONE_REQUEST
        && transaction.getOperations().stream().allMatch(MicroOperation.Append.class::isInstance)) {
      sendAsOneRequest(transaction);
      return;
    }
    int readCount = 0;
    int rowCount = 0;
    for (MicroOperation operation : transaction.getOperations()) {
      if (defect != PluginDefect.IGNORED_PAUSE) {
        transaction.pauseBefore(operation);
      }
      switch (operation) {
        case MicroOperation.Read read when read.getQuery() != null -> {
          if (read.getQuery().startsWith(read)) {
            executeQuery(read.getQuery());
          }
        }
        case MicroOperation.Append(long key, long value) -> {
          sendCommand("append " + keyPrefix + key + " " + value);
          if (defect == PluginDefect.AUTO_COMMIT) {
            sendCommit(transaction);
          }
        }
        case MicroOperation.Read read -> {
          executeRead(read, readCount++);
          if (defect == PluginDefect.FIRST_ROWS_ONLY
              && read.getResult().length > 0
              && ++rowCount > MAX_ROW_COUNT) {
            read.setResult();
          }
        }
      }
    }
    if (defect != PluginDefect.NO_COMMIT) {
      sendCommit(transaction);
    }
  }

  private void executeQuery(Query query) throws IOException {
    long endKey =
        switch (defect) {
          case EXCLUSIVE_RANGE_END -> query.getLastKey();
          case RANGE_BEYOND_LAST_KEY -> query.getLastKey() + 2;
          default -> query.getLastKey() + 1;
        };
    for (long key = query.getFirstKey(); key < endKey; key++) {
      MicroOperation.Read row = new MicroOperation.Read(key);
      executeRead(row, 0);
      if (row.getResult().length > 0 || defect == PluginDefect.MISSING_ROW_AS_EMPTY_ROW) {
        query.addRow(key).setResult(row.getResult());
      }
    }
    query.finishResult();
  }

  @Override
  public void scanLists(ListScan scan) throws Exception {
    Client.super.scanLists(scan);
    if (defect == PluginDefect.SCAN_WITHOUT_LAST_KEY) {
      scan.visitList(scan.getLastKey(), new long[0]);
    }
  }

  private void sendAsOneRequest(Transaction transaction) throws IOException {
    StringBuilder commands = new StringBuilder();
    for (MicroOperation operation : transaction.getOperations()) {
      commands.append(
          "append %s%d %d\n"
              .formatted(keyPrefix, operation.key(), ((MicroOperation.Append) operation).value()));
    }
    transaction.markCommitSent();
    sendCommand(commands + "commit");
    for (int index = 0; index < transaction.getOperations().size(); index++) {
      readReply();
    }
  }

  private void sendCommit(Transaction transaction) throws IOException {
    transaction.markCommitSent();
    sendCommand("commit");
  }

  private void executeRead(MicroOperation.Read read, int readIndex) throws IOException {
    long[] elements =
        Stream.of(sendCommand("read " + keyPrefix + read.key()).split(" ", -1))
            .filter(word -> !word.isEmpty())
            .mapToLong(
                word ->
                    defect == PluginDefect.DOUBLE_PRECISION_ELEMENTS
                        ? (long) Double.parseDouble(word)
                        : Long.parseLong(word))
            .toArray();
    if (defect == PluginDefect.FIRST_ELEMENTS_ONLY) {
      elements = Arrays.copyOf(elements, Math.min(elements.length, MAX_ROW_COUNT));
    }
    if (defect == PluginDefect.SORTED_ELEMENTS) {
      Arrays.sort(elements);
    }
    if (defect == PluginDefect.FIRST_PAGE_ONLY && readIndex >= PAGE_SIZE) {
      read.setResult();
    } else if (defect == PluginDefect.INTACT_ELEMENT_AS_CORRUPT && elements.length > 0) {
      read.reportCorruption("the element is text");
    } else if (defect != PluginDefect.NO_RESULT_FOR_MISSING_KEY || elements.length > 0) {
      read.setResult(elements);
    }
  }

  @Override
  public ErrorOutcome classifyError(Exception error, Transaction transaction) {
    boolean timedOut = error instanceof SocketTimeoutException;
    boolean misclassified =
        switch (defect) {
          case TIMEOUT_AS_FAILURE -> timedOut;
          case CONNECTION_LOSS_AS_FAILURE -> error instanceof EOFException;
          case ABSENCE_AFTER_TIMEOUT_AS_FAILURE -> timedOut && isAbsent(transaction);
          case ABSENCE_AS_FAILURE_WITH_IDLE_TIMEOUT -> isAbsent(transaction);
          default -> false;
        };
    return misclassified || !transaction.isCommitSent()
        ? ErrorOutcome.FAILED
        : ErrorOutcome.INDETERMINATE;
  }

  private boolean isAbsent(Transaction transaction) {
    return sendSingleCommand(
            node, "read " + keyPrefix + transaction.getOperations().getFirst().key())
        .isEmpty();
  }

  static String sendSingleCommand(Node node, String command) {
    try (ListClient client = new ListClient(PluginDefect.NONE, node, Duration.ofMinutes(1), "")) {
      return client.sendCommand(command);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean isConnected() {
    return defect == PluginDefect.UNREPORTED_DISCONNECTION || !socket.isClosed();
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

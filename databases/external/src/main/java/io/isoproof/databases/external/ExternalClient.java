package io.isoproof.databases.external;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import io.isoproof.api.support.ErrorMessages;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One connection inside a client program. Owned by a worker's thread. */
final class ExternalClient implements Client {
  private final ProgramPool pool;
  private final ClientProgram program;
  private final LongSupplier clientIdAllocator;
  private final List<Node> nodes;
  private final OperationCodec codec;
  private final Duration timeout;

  /** Longer than the program's own timeout, and shorter than the delay of a worker's interrupt. */
  private final Duration replyTimeout;

  private long clientId;
  private @Nullable ObjectNode openRequest;
  private boolean connected = true;

  /** Whether the reply to the last transaction named a conflict as the cause of its failure. */
  private boolean hasConflict;

  ExternalClient(
      ProgramPool pool,
      ClientProgram program,
      LongSupplier clientIdAllocator,
      List<Node> nodes,
      OperationCodec codec,
      Duration timeout) {
    this.pool = pool;
    this.program = program;
    this.clientIdAllocator = clientIdAllocator;
    clientId = clientIdAllocator.getAsLong();
    this.nodes = nodes;
    this.codec = codec;
    this.timeout = timeout;
    replyTimeout = timeout.multipliedBy(3).dividedBy(2);
  }

  /** Sends a request of {@code type} {@code open} or {@code open-pinned}, and returns its reply. */
  JsonNode openConnection(String type, Node node) throws Exception {
    openRequest =
        createRequest(type).putPOJO("node", node).put("timeoutMillis", timeout.toMillis());
    try {
      return program.callProgram(openRequest, replyTimeout);
    } catch (Exception e) {
      close();
      throw e;
    }
  }

  /** A worker asks {@link #isConnected} only after an error, but any reply may end a connection. */
  private void reopenConnection() throws ProgramException, InterruptedException {
    program.sendRequest(createRequest("close"));
    clientId =
        clientIdAllocator.getAsLong(); // The program may handle the two requests in any order.
    try {
      program.callProgram(requireNonNull(openRequest).put("client", clientId), replyTimeout);
    } catch (ProgramException | IOException e) {
      throw new ProgramException(
          ErrorOutcome.FAILED, "cannot reconnect: " + ErrorMessages.describeError(e));
    }
  }

  private ObjectNode createRequest(String type) {
    return ClientProgram.createRequest(type).put("client", clientId);
  }

  @Override
  public void executeTransaction(Transaction transaction) throws Exception {
    hasConflict = false;
    if (!connected) {
      reopenConnection();
    }
    ObjectNode request = createRequest("execute");
    List<MicroOperation.Read> reads =
        codec.writeOperations(transaction, request.putArray("operations"));
    JsonNode reply = program.exchangeMessages(request, replyTimeout);
    connected = reply.path("connected").asBoolean(true);
    hasConflict = reply.path("conflict").booleanValue();
    if (reply.path("replica").booleanValue()) {
      transaction.markOnReplica();
    }
    if (reply.hasNonNull("node")) {
      transaction.setNode(ExternalDatabase.findNode(nodes, reply.path("node")));
    }
    if (reply.hasNonNull("transactionId")) {
      transaction.setDatabaseTransactionId(reply.path("transactionId").asText());
    }
    OperationCodec.setResults(reads, ClientProgram.requireSuccess(reply).path("reads"));
  }

  @Override
  public ErrorOutcome classifyError(Exception error, Transaction transaction) {
    return error instanceof ProgramException failure
        ? failure.getOutcome()
        : ErrorOutcome.INDETERMINATE;
  }

  @Override
  public boolean isConflict(Exception error) {
    return hasConflict;
  }

  @Override
  public String describeError(Exception error) {
    return error instanceof ProgramException
        ? ErrorMessages.describeError(error)
        : Client.super.describeError(error);
  }

  @Override
  public boolean isConnected() {
    return connected && program.isRunning();
  }

  @Override
  public void close() {
    program.sendRequest(createRequest("close"));
    releaseProgram();
  }

  /** Ends this client without a request, for a program that has opened no connection. */
  void releaseProgram() {
    pool.releaseProgram(program);
  }
}

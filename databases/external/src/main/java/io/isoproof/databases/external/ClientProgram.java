package io.isoproof.databases.external;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.api.Cluster;
import io.isoproof.api.ErrorOutcome;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One process of the client program, which serves concurrent requests. Once it has failed, every
 * further request fails without being sent. Thread-safe.
 */
final class ClientProgram implements LineProcess.Listener {
  /** Applies to every request that no transaction timeout covers. */
  static final Duration ADMINISTRATION_TIMEOUT = Duration.ofSeconds(60);

  private static final int PROTOCOL_VERSION = 1;
  private static final long MAX_LOGGED_CHARACTERS = 16 << 20;
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final LineProcess process;
  private final AtomicLong loggedCharacterCount;
  private final Map<Long, CompletableFuture<JsonNode>> pendingReplies = new ConcurrentHashMap<>();
  private final AtomicLong lastRequestId = new AtomicLong();
  private final AtomicReference<@Nullable String> failure = new AtomicReference<>();
  private final FutureTask<JsonNode> initialization;
  private volatile long lastReplyNanos = System.nanoTime();
  private volatile String lastErrorLine = "";

  /**
   * Starts the process, and initializes it in the background, so that a slow start does not count
   * against any worker's timeout.
   *
   * @param variables added to the environment
   * @param loggedCharacterCount shared by all processes, so that a crash loop cannot fill the disk
   * @param initializationListener runs when the initialization has succeeded or failed
   */
  ClientProgram(
      Cluster cluster,
      Map<String, String> variables,
      AtomicLong loggedCharacterCount,
      Runnable initializationListener)
      throws IOException {
    this.loggedCharacterCount = loggedCharacterCount;
    process = new LineProcess(cluster.getOption(ExternalPlugin.CLIENT_COMMAND), variables);
    initialization = new FutureTask<>(() -> initializeProgram(cluster));
    process.startThreads(this);
    Thread.startVirtualThread(
        () -> {
          initialization.run();
          initializationListener.run();
        });
  }

  static ObjectNode createRequest(String type) {
    return MAPPER.createObjectNode().put("type", type);
  }

  private JsonNode initializeProgram(Cluster cluster)
      throws ProgramException, IOException, InterruptedException {
    JsonNode reply =
        callProgram(
            createRequest("initialize")
                .put("version", PROTOCOL_VERSION)
                .put("runId", cluster.runId())
                .putPOJO("nodes", cluster.nodes())
                .put("settings", cluster.getOption(ExternalPlugin.SETTINGS))
                .put("password", cluster.options().get(ExternalPlugin.PASSWORD)),
            ADMINISTRATION_TIMEOUT);
    ProgramFeatures.parseOptions(cluster.options()).requireConfirmation(reply);
    return reply;
  }

  /**
   * Throws an {@link IllegalArgumentException}, which ends a starting run, if the program cannot
   * start.
   */
  void awaitInitialization() throws InterruptedException {
    try {
      initialization.get();
    } catch (ExecutionException e) {
      acceptFailure("did not initialize: " + requireNonNull(e.getCause()).getMessage());
      throw new IllegalArgumentException("option 'client-command': " + failure.get(), e);
    }
  }

  boolean isInitializing() {
    return !initialization.isDone();
  }

  private void requireRunning() throws ProgramException {
    String reason = failure.get();
    if (reason != null) {
      throw new ProgramException(ErrorOutcome.FAILED, reason);
    }
  }

  boolean isRunning() {
    return failure.get() == null;
  }

  /** Returns the reply to {@code request}, and throws unless its outcome is {@code ok}. */
  JsonNode callProgram(ObjectNode request, Duration timeout)
      throws ProgramException, IOException, InterruptedException {
    return requireSuccess(exchangeMessages(request, timeout));
  }

  static JsonNode requireSuccess(JsonNode reply) throws ProgramException {
    String error = reply.path("error").asText("no error text");
    return switch (reply.path("outcome").asText()) {
      case "ok" -> reply;
      case "fail" -> throw new ProgramException(ErrorOutcome.FAILED, error);
      case "indeterminate" -> throw new ProgramException(ErrorOutcome.INDETERMINATE, error);
      default ->
          throw ProgramException.createMalformedReply("'outcome' to be ok, fail or indeterminate");
    };
  }

  /**
   * Returns the reply to {@code request}. Kills a process that replies to nothing within {@code
   * timeout}.
   */
  JsonNode exchangeMessages(ObjectNode request, Duration timeout)
      throws ProgramException, IOException, InterruptedException {
    long id = lastRequestId.incrementAndGet();
    long startNanos = System.nanoTime();
    CompletableFuture<JsonNode> reply = new CompletableFuture<>();
    pendingReplies.put(id, reply); // Precedes the test for a failure, so that none is missed.
    try {
      requireRunning();
      process.writeLine(MAPPER.writeValueAsBytes(request.put("id", id)));
      return reply.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw (ProgramException) requireNonNull(e.getCause());
    } catch (TimeoutException _) {
      String reason = "sent no reply within " + timeout.toMillis() + " ms";
      if (lastReplyNanos - startNanos < 0) {
        acceptFailure(reason + " to any request, and was killed");
      }
      throw new ProgramException(ErrorOutcome.INDETERMINATE, "the client program " + reason);
    } finally {
      pendingReplies.remove(id);
    }
  }

  /** Sends {@code request} without waiting for its reply. */
  void sendRequest(ObjectNode request) {
    process.writeLine(
        request.put("id", lastRequestId.incrementAndGet()).toString().getBytes(UTF_8));
  }

  @Override
  public void acceptOutputLine(String line) {
    JsonNode message = parseLine(line);
    // A request that the program prints for debugging has an ID too.
    if (!message.path("id").isIntegralNumber()
        || (message.has("type") && !message.has("outcome"))) {
      logLine("client program (not a reply): ", line);
      return;
    }
    CompletableFuture<JsonNode> reply = pendingReplies.get(message.path("id").longValue());
    if (reply != null) {
      lastReplyNanos = System.nanoTime();
      reply.complete(message);
    }
  }

  private static JsonNode parseLine(String line) {
    byte[] bytes = line.getBytes(UTF_8); // The byte parser accepts a byte-order mark.
    try {
      try {
        return MAPPER.readTree(bytes);
      } catch (StreamConstraintsException _) {
        return MAPPER.readTree(ReplyAbbreviator.abbreviateLine(bytes));
      }
    } catch (IOException _) {
      return MAPPER.missingNode();
    }
  }

  @Override
  public void acceptErrorLine(String line) {
    if (!line.isBlank()) {
      lastErrorLine = line;
    }
    logLine("client program: ", line);
  }

  private void logLine(String prefix, String line) {
    if (line.isBlank() || loggedCharacterCount.get() > MAX_LOGGED_CHARACTERS) {
      return;
    }
    boolean fits =
        loggedCharacterCount.addAndGet((long) prefix.length() + line.length())
            <= MAX_LOGGED_CHARACTERS;
    System.err.println(
        fits
            ? prefix + line
            : prefix + "output beyond " + MAX_LOGGED_CHARACTERS + " characters is discarded");
  }

  @Override
  public void acceptFailure(String reason) {
    String message =
        "the client program "
            + reason
            + (lastErrorLine.isEmpty() ? "" : ". Its standard error ends with: " + lastErrorLine);
    if (failure.compareAndSet(null, message)) {
      process.killProcess();
      logLine("", message);
      failPendingRequests(message);
    }
  }

  void stopProgram() {
    String message = "the client program was stopped";
    failure.compareAndSet(null, message);
    process.stopProcess();
    failPendingRequests(message);
  }

  private void failPendingRequests(String message) {
    pendingReplies
        .values()
        .forEach(
            reply ->
                reply.completeExceptionally(
                    new ProgramException(ErrorOutcome.INDETERMINATE, message)));
  }
}

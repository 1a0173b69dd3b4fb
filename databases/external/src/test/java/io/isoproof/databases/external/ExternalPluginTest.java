package io.isoproof.databases.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchException;

import io.isoproof.api.Client;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Plugins;
import io.isoproof.api.Transaction;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Requires(Prerequisite.PYTHON)
class ExternalPluginTest {
  private static final long FAULTY_KEY = 1;
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);
  private static final List<Node> NODES =
      List.of(new Node(0, "n1", "127.0.0.1", 1), new Node(1, "n2", "127.0.0.1", 2));

  private Database database;

  @AfterEach
  void closeDatabase() {
    if (database != null) {
      database.close();
    }
  }

  @Test
  void copiesReadsAndDetailsFromTheReply() throws Exception {
    openDatabase(
        "reply.update(reads=[[request['operations'][0][2], -1], []], node='n2', transactionId='t7')");
    MicroOperation.Read first = new MicroOperation.Read(2);
    MicroOperation.Read second = new MicroOperation.Read(3);
    Transaction transaction =
        new Transaction(
            List.of(new MicroOperation.Append(FAULTY_KEY, Long.MAX_VALUE), first, second),
            NODES.getFirst());

    openClient(LONG_TIMEOUT).executeTransaction(transaction);

    assertThat(first.getResult()).containsExactly(Long.MAX_VALUE, -1);
    assertThat(second.getResult()).isEmpty();
    assertThat(transaction.getNode()).isEqualTo(NODES.getLast());
    assertThat(transaction.getDatabaseTransactionId()).isEqualTo("t7");
    assertThat(database.findPrimaries()).containsExactly(NODES.getLast());
  }

  @ParameterizedTest
  @CsvSource({"True, true", "None, false"})
  void replyCanNameAConflictAndAReplica(String value, boolean expected) throws Exception {
    openDatabase("reply.update(outcome='fail', conflict=%1$s, replica=%1$s)".formatted(value));
    Transaction transaction =
        new Transaction(List.of(new MicroOperation.Read(FAULTY_KEY)), NODES.getFirst());
    Client client = openClient(LONG_TIMEOUT);

    Exception error = catchException(() -> client.executeTransaction(transaction));

    assertThat(client.isConflict(error)).isEqualTo(expected);
    assertThat(transaction.isOnReplica()).isEqualTo(expected);
  }

  @Test
  void loadDriverStartsTheProgramsOfAllClients(@TempDir Path directory) throws Exception {
    Path pidFile = directory.resolve("pids");
    openDatabase(
        Map.of(
            "workers-per-program",
            "2",
            "client-command",
            "echo $$ >> %s; exec python3 src/test/resources/faulty_program.py".formatted(pidFile)));

    database.loadDriver(3);

    for (int attempt = 0; attempt < 3_000 && Files.readAllLines(pidFile).size() < 2; attempt++) {
      Thread.sleep(10);
    }
    List<String> pids = Files.readAllLines(pidFile);
    assertThat(pids).hasSize(2);
    for (int index = 0; index < 3; index++) {
      assertThat(pids).contains(Long.toString(readProcessId(openClient(LONG_TIMEOUT), 2)));
    }
  }

  @Test
  void loadDriverReturnsWhileOneProgramIsStillStarting(@TempDir Path directory) throws Exception {
    openDatabase(
        Map.of(
            "workers-per-program",
            "1",
            "client-command",
            "mkdir %s/lock && exec cat 3>&1 >/dev/null; exec python3 src/test/resources/faulty_program.py"
                .formatted(directory)));
    long startNanos = System.nanoTime();

    database.loadDriver(2);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isLessThan(ClientProgram.ADMINISTRATION_TIMEOUT.dividedBy(2));
  }

  @Test
  void overlongReplyKeepsTheStartOfItsCorruptList() throws Exception {
    openDatabase("reply.update(reads=[[7777777777777] * 1500000, [5]], transactionId='t7')");
    MicroOperation.Read corrupt = new MicroOperation.Read(FAULTY_KEY);
    MicroOperation.Read intact = new MicroOperation.Read(2);
    Transaction transaction = new Transaction(List.of(corrupt, intact), NODES.getFirst());
    Client client = openClient(LONG_TIMEOUT);

    client.executeTransaction(transaction);

    assertThat(corrupt.getResult())
        .hasSize(ReplyAbbreviator.MAX_ELEMENT_COUNT)
        .startsWith(7777777777777L);
    assertThat(intact.getResult()).containsExactly(5);
    assertThat(transaction.getDatabaseTransactionId()).isEqualTo("t7");
    assertThat(readProcessId(client, 2)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'7' * 1001",
        "'7' * 5000000",
        "'7' * 17000000",
        "'0.' + '7' * 1001",
        "'[' * 5000 + ']' * 5000",
        "json.dumps({'k' * 60000: 1})"
      })
  void elementBeyondALimitOfTheJsonParserIsCorrupt(String elementCode) throws Exception {
    openDatabase(
        "reply.update(reads=[[5, 'X', 6]]); print(json.dumps(reply).replace('\"X\"', %s), flush=True); reply = None"
            .formatted(elementCode));
    MicroOperation.Read read = new MicroOperation.Read(FAULTY_KEY);

    openClient(LONG_TIMEOUT).executeTransaction(new Transaction(List.of(read), NODES.getFirst()));

    assertThat(read.getResult()).containsExactly(5, MicroOperation.Read.CORRUPT_ELEMENT, 6);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "print('Connecting...\\n\\n[1]\\n{\"id\": \\nnull')",
        "print(line)",
        "print(json.dumps({'id': 999, 'outcome': 'fail'}))",
        "os.write(1, bytes(range(256)) + b'\\n' + b'[' * 100000 + b'\\n')",
        "sys.stderr.write(' \\n' * 100000)",
        "os.write(1, (chr(0xFEFF) + json.dumps(reply) + '\\r\\n').encode()); reply = None"
      })
  void findsTheReplyAmongOtherOutput(String code) throws Exception {
    openDatabase(code);
    Client client = openClient(LONG_TIMEOUT);

    assertThat(readProcessId(client, FAULTY_KEY)).isEqualTo(readProcessId(client, 2));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          reply.update(outcome='fail', error='conflict')        | FAILED        | true  | conflict
          reply.update(outcome='fail', connected=False)         | FAILED        | false | no error text
          reply.update(outcome='indeterminate', error='reset')  | INDETERMINATE | true  | reset
          reply.update(outcome='failed')                        | INDETERMINATE | true  | 'outcome' to be
          del reply['reads']                                    | INDETERMINATE | true  | 1 arrays in 'reads'
          reply.update(reads=[None])                            | INDETERMINATE | true  | an array for each read
          reply.update(node='n9')                               | INDETERMINATE | true  | the name of a node
          raise KeyError('host')                                | INDETERMINATE | false | KeyError: 'host'
          os.kill(os.getpid(), 9)                               | INDETERMINATE | false | exited with code 137
          while True: os.write(1, b'x' * 65536)                 | INDETERMINATE | false | a line is longer than
          """)
  void classifiesTheErrorAndServesTheNextClient(
      String code, ErrorOutcome expectedOutcome, boolean expectedConnected, String expectedText)
      throws Exception {
    openDatabase(code);
    Client client = openClient(LONG_TIMEOUT);

    assertError(client, 1, expectedOutcome, expectedText);

    assertThat(client.isConnected()).isEqualTo(expectedConnected);
    assertThat(readProcessId(openClient(LONG_TIMEOUT), 2)).isPositive();
  }

  @Test
  void reopensAConnectionThatEndsWithACommit() throws Exception {
    openDatabase("reply.update(connected=False, reads=[[request['client']]])");
    Client client = openClient(LONG_TIMEOUT);

    long firstClientId = readProcessId(client, FAULTY_KEY);

    assertThat(readProcessId(client, FAULTY_KEY)).isNotEqualTo(firstClientId);
  }

  @Test
  void transactionFailsUnsentIfItsConnectionCannotBeReopened() throws Exception {
    openDatabase("reply.update(connected=False); open_outcome = 'indeterminate'");
    Client client = openClient(LONG_TIMEOUT);
    readProcessId(client, FAULTY_KEY);

    assertError(client, 1, ErrorOutcome.FAILED, "cannot reconnect");

    assertThat(client.isConnected()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"[1.5]", "[2 ** 64]", "[None, 'x']", "[[1]]", "'two rows'", "{}"})
  void reportsAReadThatIsNoListOfIntegersAsCorruption(String value) throws Exception {
    openDatabase("reply.update(reads=[" + value + "])");
    MicroOperation.Read read = new MicroOperation.Read(FAULTY_KEY);

    openClient(LONG_TIMEOUT).executeTransaction(new Transaction(List.of(read), NODES.getFirst()));

    assertThat(read.getResult()).containsExactly(MicroOperation.Read.CORRUPT_ELEMENT);
    assertThat(read.getCorruption()).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"'', ''", "n2, n2", "'N1, n2', n1 n2", "non-primaries, n1"})
  void findsTheUnreadableNodesOfTheOption(String value, String expectedNames) throws Exception {
    openDatabase(Map.of("unreadable-nodes", value));

    assertThat(String.join(" ", database.findUnreadableNodes().stream().map(Node::name).toList()))
        .isEqualTo(expectedNames);
  }

  @Test
  void takesVotersStopTimeoutAndCrashPatternFromTheOptions() {
    var plugin = new ExternalPlugin();
    Map<String, String> options =
        Map.of("non-voting-nodes", "n1", "stop-timeout-ms", "90000", "crash-log-pattern", "a|b");

    assertThat(plugin.getVoterGroups(new Cluster("run1", NODES, options)))
        .containsExactly(List.of(NODES.getLast()));
    assertThat(plugin.getStopTimeout(options)).hasSeconds(90);
    assertThat(plugin.getCrashLogPatterns(options))
        .endsWith("a|b")
        .containsAll(plugin.getCrashLogPatterns(Map.of()));
  }

  @ParameterizedTest
  @CsvSource({
    "unreadable-nodes, n3",
    "non-voting-nodes, n0",
    "stop-timeout-ms, 1s",
    "crash-log-pattern, (",
    "crash-log-pattern, a|",
    "normal-exit-pattern, (",
    "normal-exit-pattern, .*",
    "normal-exit-codes, 1 139",
    "normal-exit-codes, 135",
    "normal-exit-codes, -11",
    "normal-exit-codes, 256",
    "stop-signal, SEGV",
    "stop-signal, 15",
    "supervisor, patroni",
    "run-as, nobody:nogroup",
    "run-as, --help"
  })
  void refusesAnInvalidOption(String name, String value) {
    assertThatThrownBy(() -> openDatabase(Map.of(name, value)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll(name, "'" + value + "'");
  }

  @Test
  void pinsNoReadsUnlessTheProgramConfirms() throws Exception {
    openDatabase("");

    assertThat(database.openPinnedClient(NODES.getFirst(), LONG_TIMEOUT)).isEmpty();
  }

  @Test
  void killsAHungProgramWithItsChildrenEvenIfItsInputIsFull() throws Exception {
    openDatabase(
        "reply['reads'] = [[subprocess.Popen(['sleep', '600']).pid]]\nprint(json.dumps(reply), flush=True)\ntime.sleep(600)");
    Client client = openClient(SHORT_TIMEOUT);
    Client idleClient = openClient(LONG_TIMEOUT);
    long childPid = readProcessId(idleClient, FAULTY_KEY);

    assertError(client, 20_000, ErrorOutcome.INDETERMINATE, "sent no reply");

    assertError(idleClient, 1, ErrorOutcome.FAILED, "was killed");
    awaitExit(childPid);
    assertThat(readProcessId(openClient(LONG_TIMEOUT), 2)).isPositive();
  }

  @Test
  void keepsAProgramThatStillRepliesToOtherClients() throws Exception {
    openDatabase("reply = None");
    Client otherClient = openClient(LONG_TIMEOUT);
    long processId = readProcessId(otherClient, 2);
    FutureTask<Long> unanswered =
        new FutureTask<>(() -> readProcessId(openClient(SHORT_TIMEOUT), FAULTY_KEY));

    Thread.startVirtualThread(unanswered);
    while (!unanswered.isDone()) {
      readProcessId(otherClient, 2);
    }

    assertThat(unanswered.exceptionNow()).hasMessageContaining("sent no reply");
    assertThat(readProcessId(otherClient, 2)).isEqualTo(processId);
  }

  @Test
  void sharesEachProcessAmongWorkersAndStopsAllOnClose() throws Exception {
    openDatabase(Map.of("workers-per-program", "3"));
    List<Long> processIds = new ArrayList<>();
    for (int index = 0; index < 7; index++) {
      openClient(LONG_TIMEOUT).close();
      processIds.add(readProcessId(openClient(LONG_TIMEOUT), 2));
    }

    database.close();

    assertThat(Set.copyOf(processIds)).hasSize(3);
    for (long processId : processIds) {
      awaitExit(processId);
    }
  }

  @Test
  void reportsAProgramThatCannotStartAsAConfigurationError() {
    openDatabase(Map.of("client-command", "python3 -c 'import missing_driver'"));

    assertThatThrownBy(() -> database.isReady(NODES.getFirst()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("exited with code 1", "missing_driver");
  }

  @ParameterizedTest
  @CsvSource({
    "client-command, ' '",
    "workers-per-program, 0",
    "operations, scan",
    "pid-command, ' '",
    "start-command, ' '",
    "stop-command, true"
  })
  void rejectsAnInvalidOption(String name, String value) {
    assertThatThrownBy(() -> openDatabase(Map.of(name, value)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(name);
  }

  @Test
  void programMustConfirmEachDeclaredOperation() throws Exception {
    openDatabase(Map.of("operations", "key-range"));
    assertThat(database.isReady(NODES.getFirst())).isTrue();
    database.close();

    openDatabase(Map.of("operations", "key-range, pause"));

    assertThatThrownBy(() -> database.isReady(NODES.getFirst()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("lists [key-range, pause], but the reply's field 'operations' only");
  }

  private void openDatabase(String code) {
    openDatabase(Map.of("settings", code));
  }

  private void openDatabase(Map<String, String> overrides) {
    DatabasePlugin plugin = Plugins.loadPlugin("external", List.of());
    Map<String, String> options = new HashMap<>(overrides);
    options.putIfAbsent("client-command", "exec python3 src/test/resources/faulty_program.py");
    plugin
        .getOptions()
        .forEach(option -> options.computeIfAbsent(option.name(), _ -> option.defaultValue()));
    database = plugin.openDatabase(new Cluster("run1", NODES, options));
  }

  private Client openClient(Duration timeout) throws Exception {
    return database.openClient(NODES.getFirst(), timeout);
  }

  private static long readProcessId(Client client, long key) throws Exception {
    MicroOperation.Read read = new MicroOperation.Read(key);
    client.executeTransaction(new Transaction(List.of(read), NODES.getFirst()));
    return read.getResult()[0];
  }

  private static void assertError(
      Client client, int readCount, ErrorOutcome expectedOutcome, String expectedText) {
    Transaction transaction =
        new Transaction(
            Collections.nCopies(readCount, new MicroOperation.Read(FAULTY_KEY)), NODES.getFirst());
    Exception error = catchException(() -> client.executeTransaction(transaction));
    assertThat(client.describeError(error)).contains(expectedText);
    assertThat(client.classifyError(error, transaction)).isEqualTo(expectedOutcome);
  }

  /** An orphan stays a zombie where nothing reaps it, and a zombie has no working directory. */
  private static void awaitExit(long processId) throws InterruptedException {
    Path workingDirectory = Path.of("/proc/" + processId, "cwd");
    for (int attempt = 0; attempt < 6_000 && Files.exists(workingDirectory); attempt++) {
      Thread.sleep(10);
    }
    assertThat(Files.exists(workingDirectory)).as("process %d is running", processId).isFalse();
  }
}

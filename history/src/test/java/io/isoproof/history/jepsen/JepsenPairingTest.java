package io.isoproof.history.jepsen;

import static io.isoproof.history.jepsen.JepsenFixtures.describeText;
import static io.isoproof.history.jepsen.JepsenFixtures.listTransactions;
import static io.isoproof.history.jepsen.JepsenFixtures.readBytes;
import static io.isoproof.history.jepsen.JepsenFixtures.readText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.isoproof.history.ClockEvidence;
import io.isoproof.history.Gap;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JepsenPairingTest {
  private static final String TIMED =
      """
      {:type :invoke, :process 0, :time 1000, :index 10, :value []}
      {:type :ok, :process 0, :time 3000, :index 20, :value [], :node "n\\"1", :error [:slow 3]}
      {:type :invoke, :process 1, :time 3050, :index 30, :value []}
      {:type :ok, :process 1, :time 9000, :index 40, :value [], :error nil}
      {:type :invoke, :process 2, :time 8000, :index 50, :value []}
      {:type :ok, :process 2, :time 3051, :index 60, :value []}
      """;

  @Test
  void keepsDisplayFields() throws IOException {
    try (JepsenHistory history = readText(TIMED)) {
      assertThat(listTransactions(history))
          .extracting(
              RecordedTransaction::id, RecordedTransaction::node, RecordedTransaction::error)
          .startsWith(tuple("20", "n\"1", "[:slow 3]"), tuple("40", null, null));
      assertThat(history.getTransaction(0).timing()).isEqualTo(new Timing(0, 0, 1, 1, 2));
    }
  }

  @Test
  void ordersByLineWhateverTheTimes() throws IOException {
    try (JepsenHistory history = readText(TIMED)) {
      assertThat(history.findClockEvidence(1, 2)).contains(new ClockEvidence.LineOrder());
      assertThat(history.findClockEvidence(2, 1)).isEmpty();
      assertThat(history.getGaps()).isEmpty();
    }
  }

  @Test
  void ordersByTimeOnlyBeyondTheSkewBound() throws IOException {
    try (JepsenHistory history =
        readBytes(TIMED.getBytes(UTF_8), 1000, null, Duration.ofNanos(50))) {
      assertThat(history.findClockEvidence(0, 1)).isEmpty();
      assertThat(history.findClockEvidence(0, 2)).contains(new ClockEvidence.SkewBound(50));
      assertThat(history.findClockEvidence(1, 2)).isEmpty();
      assertThat(history.findClockEvidence(2, 2)).isEmpty();
      TransactionBlock block = new TransactionBlock();
      history.readBlock(0, block);
      assertThat(block.getEarliestStarts()).startsWith(1000, 3050, 3051);
      assertThat(block.getLatestEnds()).startsWith(3050, 9050, 8050);
    }
  }

  @Test
  void requiresTimesForASkewBound() {
    byte[] input = (TIMED + "{:type :invoke}").getBytes(UTF_8);
    assertThatThrownBy(() -> readBytes(input, 1000, null, Duration.ZERO))
        .hasMessageStartingWith("line 7: the operation lacks an integer 'time'");
  }

  @Test
  void takesOnlyRequestsFromTransactionsThatAreNotOk() throws IOException {
    String text =
        """
        {:type :invoke, :value [[:append 1 1] [:r 1 nil]]}
        {:type :fail, :value [[:append 1 1] [:r 1 [1]]]}
        {:type :invoke, :value [[:append 1 2] [:append 1 3]]}
        {:type :info, :value [[:append 1 2]]}
        {:type :invoke, :value [[:append 1 4]]}
        {:type :info, :value :timeout}
        {:type :invoke, :f :init, :value nil}
        {:type :ok, :f :init}
        {:type :invoke, :value [[:r 1 [9]] [:append 1 5]]}
        """;
    assertThat(describeText(text))
        .containsExactly(
            "FAIL 1+1 1=?", "INDETERMINATE 1+2 1+3", "INDETERMINATE 1+4", "INDETERMINATE 1=? 1+5");
    try (JepsenHistory history = readText(text)) {
      assertThat(history.getGaps()).isEmpty();
      assertThat(history.getTransaction(3).timing().endStamp()).isEqualTo(Timing.NO_END);
    }
  }

  @Test
  void reportsDroppedCompletionsAndInvocationsAsGaps() throws IOException {
    String text =
        """
        {:type :invoke, :process 3, :value [[:append 1 1]]}
        {:type :ok, :process 4, :value [[:r 1 [1]]]}
        {:type :invoke, :process 3, :value [[:append 1 2]]}
        {:type :ok, :process 3, :value [[:append 1 2]]}
        """;
    try (JepsenHistory history = readBytes(text.getBytes(UTF_8), 60, null, null)) {
      assertThat(history.getGaps())
          .extracting(Gap::location, Gap::first, Gap::last)
          .containsExactly(tuple("process 4", 2L, 2L), tuple("process 3", 1L, 3L));
      assertThat(listTransactions(history))
          .extracting(
              RecordedTransaction::outcome, transaction -> transaction.timing().startStamp())
          .containsExactly(
              tuple(Outcome.OK, Timing.NO_START),
              tuple(Outcome.INDETERMINATE, 0L),
              tuple(Outcome.OK, 2L));
    }
  }

  @Test
  void reportsADeletionThatJoinsTwoTransactionsAsAGap() throws IOException {
    String text =
        """
        {:index 0, :type :invoke, :process 3, :value [[:append 1 1]]}
        {:index 3, :type :ok, :process 3, :value [[:append 1 2]]}
        """;
    assertThat(describeText(text)).containsExactly("INDETERMINATE 1+1", "OK 1+2");
    try (JepsenHistory history = readText(text)) {
      assertThat(history.getGaps())
          .extracting(Gap::first, Gap::last)
          .containsExactly(tuple(1L, 2L));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          :value [[:append 1 1]]      | :ok, :value [[:append 1 2]]       | line 2: the completion's micro-operations differ
          :value [[:r 1] [:r 2]]      | :ok, :value [[:r 1 []]]           | line 2: the completion's micro-operations differ
          :value [[:r 1]]             | :ok, :value [[:r 2 []]]           | line 2: the completion's micro-operations differ
          :value [[:append 1 1]]      | :fail, :value [[:append 2 1]]     | line 2: the completion's micro-operations differ
          :value []                   | :info, :value [[:append 1 1]]     | line 2: the completion's micro-operations differ
          :txn [[:append 1 1]]        | :ok, :txn [[:append 1 1]]         | line 2: the ok completion lacks its list
          :value nil                  | :info                             | line 1: the invocation lacks its list
          :f :write, :value [[:w 1 1]] | :ok, :f :write, :value [[:w 1 1]] | line 1: expected a list-append micro-operation
          :f :read, :value nil        | :ok, :f :read, :value [1 2]       | line 2: expected a list-append micro-operation
          :f :append, :key 1          | :ok, :f :append, :key 1           | line 1: the operation has an unknown field
          """)
  void refusesAPairThatItDoesNotUnderstand(
      String invocation, String completion, String expectedMessage) {
    String text = "{:type :invoke, %s}%n{:type %s}%n%s".formatted(invocation, completion, TIMED);
    assertThatThrownBy(() -> readText(text)).hasMessageStartingWith(expectedMessage);
  }

  @Test
  void truncatesAnErrorBetweenCharacters() throws IOException {
    String text = "{:type :fail, :value [], :error :%s}".formatted("\ud83d\udca5".repeat(100));
    try (JepsenHistory history = readText(text)) {
      assertThat(history.getTransaction(0).error()).isEqualTo(":" + "\ud83d\udca5".repeat(63));
    }
  }

  @Test
  void pairsProcessesThatHaveNames() throws IOException {
    String text =
        """
        {:type :invoke, :process :a, :value []} {:type :invoke, :process "b", :value []}
        {:type :ok, :process "b", :value []} {:type :ok, :process :a, :value []}
        """;
    try (JepsenHistory history = readBytes(text.getBytes(UTF_8), 70, null, null)) {
      assertThat(listTransactions(history))
          .extracting(RecordedTransaction::timing)
          .containsExactly(Timing.of(1, 2), Timing.of(0, 3));
    }
  }

  @Test
  void rejectsTooManyOpenInvocations() {
    StringBuilder text = new StringBuilder();
    for (int process = 0; process <= Pairer.MAX_OPEN_INVOCATIONS; process++) {
      text.append("{:type :invoke, :process ").append(process).append("}\n");
    }
    assertThatThrownBy(() -> readText(text.toString())).hasMessageStartingWith("line 1000001: ");
  }

  @Test
  void summarizesGapsBeyondTheLimit() throws IOException {
    try (JepsenHistory history =
        readText("{:type :ok, :value []}\n".repeat(Pairer.MAX_LISTED_GAPS + 5))) {
      assertThat(history.getGaps()).hasSize(Pairer.MAX_LISTED_GAPS + 1);
      assertThat(history.getGaps().getLast().description())
          .isEqualTo("Lines 1001 to 1005 have 5 more gaps.");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{:type :info, :f :start-partition}",
        "{:type :info, :f :reconnect, :process 0}",
        "{:type :fail, :f :close-connection, :process 0, :value :refused}",
        "{:type :ok, :f :close, :process 0}",
        "{:type :invoke, :f :ping, :process 0}",
        "{:type :invoke, :f :ping, :process 0} {:type :fail, :f :ping, :process 0}"
      })
  void skippedOperationChangesNothingAtAnyLine(String skipped) throws IOException {
    List<String> lines =
        List.of(
            "{:type :invoke, :f :append-elements, :process 0, :time 1, :value [[:append 1 1]]}",
            "{:type :fail, :f :append-elements, :process 0, :time 2}",
            "{:type :invoke, :process 0, :time 3, :value [[:append 1 2]]}",
            "{:type :ok, :process 0, :time 4, :value [[:append 1 2]]}",
            "{:type :invoke, :f :read, :process 1, :time 5}",
            "{:type :ok, :f :read, :process 1, :time 6, :value [[:r 1 [2]]]}",
            "{:type :invoke, :f :txn, :process 0, :time 7, :value [[:append 1 3]]}");

    for (int index = 0; index <= lines.size(); index++) {
      List<String> extended = new ArrayList<>(lines);
      extended.add(index, skipped);
      String text = String.join("\n", extended);

      assertThat(describeText(text))
          .containsExactly("FAIL 1+1", "OK 1+2", "OK 1=[2]", "INDETERMINATE 1+3");
      try (JepsenHistory history = readBytes(text.getBytes(UTF_8), 70, null, Duration.ZERO)) {
        assertThat(history.getGaps()).isEmpty();
        assertThat(listTransactions(history))
            .extracting(transaction -> transaction.timing().startStamp())
            .containsExactly(1L, 3L, 5L, 7L);
      }
    }
  }

  @Test
  void ignoresAnyReadResultOfAnOperationThatIsNotOk() throws IOException {
    String text =
        """
        {:type :invoke, :value [[:r 1 :unknown] [:append 1 1]]}
        {:type :info, :value [[:r 1 :timeout] [:append 1 1]]}
        """;

    assertThat(describeText(text)).containsExactly("INDETERMINATE 1=? 1+1");
  }
}

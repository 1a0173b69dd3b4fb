package io.isoproof.systemtests.proof;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.HistorySource;
import io.isoproof.history.jepsen.JepsenHistory;
import io.isoproof.history.jepsen.JepsenOptions;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofProcess;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.proof.json.ProofJson;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.IsoproofProcess.Result;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks Jepsen files whose {@code :process} is not an integer. */
class NamedProcessTest {
  private static final String PROOF_FILE = "output/proofs/G-single-item-process-1.json";

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({":alice, history.edn", "\"client 1\", history.edn", ":alice, imported"})
  @Requires(Prerequisite.PYTHON)
  void everyOutputShowsTheName(String name, String history) throws Exception {
    writeHistory(name);
    IsoproofProcess.runCommand(directory, "import", "history.edn", "imported");

    Result result = checkHistory(history);

    assertThat(result.standardOutput()).contains("process " + name + " ran both");
    assertThat(directory.resolve("output/report.html"))
        .content()
        .contains("process " + name + "</div>");
    assertThat(ProofJson.readProof(directory.resolve(PROOF_FILE)).transactions())
        .extracting(transaction -> transaction.process().value())
        .containsExactly(name, name);
    assertVerifiedAgainst(history);
    ProcessBuilder script =
        new ProcessBuilder(
            IsoproofProcess.HOME.resolve("tools/verify_proof.py").toString(), PROOF_FILE);
    try (IsoproofProcess process = IsoproofProcess.startProcess(directory, script)) {
      assertThat(process.awaitResult().exitCode()).isZero();
    }
  }

  @Test
  void proofThatQuotesTheIdOfANamedProcessIsConfirmed() throws Exception {
    Path file = writeHistory(":alice");
    checkHistory("history.edn");
    Proof proof = ProofJson.readProof(directory.resolve(PROOF_FILE));
    long processId;
    try (HistorySource history = JepsenHistory.readFile(file, new JepsenOptions(null, null))) {
      processId = history.getTransaction(0).process();
    }
    List<ProofTransaction> transactions =
        proof.transactions().stream().map(each -> replaceProcess(each, processId)).toList();

    ProofJson.writeProof(
        new Proof(proof.type(), proof.claim(), transactions, List.of(), List.of()),
        directory.resolve(PROOF_FILE));

    assertVerifiedAgainst("history.edn");
  }

  private Path writeHistory(String process) throws Exception {
    return Files.writeString(
        directory.resolve("history.edn"),
        """
        {:type :invoke, :process %1$s, :value [[:append :x 1]]}
        {:type :ok, :process %1$s, :value [[:append :x 1]]}
        {:type :invoke, :process %1$s, :value [[:r :x nil]]}
        {:type :ok, :process %1$s, :value [[:r :x []]]}
        """
            .formatted(process));
  }

  private Result checkHistory(String history) throws Exception {
    return IsoproofProcess.runCommand(
        directory, "check", history, "-c=strong-session-serializable", "-d=output");
  }

  private void assertVerifiedAgainst(String history) throws Exception {
    Result result =
        IsoproofProcess.runCommand(directory, "verify", "--history", history, PROOF_FILE);
    assertThat(result.exitCode()).as(result.standardOutput()).isZero();
  }

  private static ProofTransaction replaceProcess(ProofTransaction transaction, long processId) {
    return new ProofTransaction(
        transaction.rank(),
        transaction.id(),
        new ProofProcess(processId),
        transaction.outcome(),
        transaction.sweep(),
        transaction.operations(),
        transaction.timing(),
        transaction.node(),
        transaction.error(),
        transaction.databaseTransactionId());
  }
}

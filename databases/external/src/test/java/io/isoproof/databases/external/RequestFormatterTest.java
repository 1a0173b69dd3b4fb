package io.isoproof.databases.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Cluster;
import io.isoproof.api.MicroOperation.Append;
import io.isoproof.api.MicroOperation.Read;
import io.isoproof.api.Node;
import io.isoproof.api.StatementFormatter.Statement;
import io.isoproof.api.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RequestFormatterTest {
  @Test
  void transactionIsOneRequestThatNeedsNoLocalOption() {
    Node node = new Node(0, "n1", "localhost", 1);
    Read read = new Read(7);

    assertThat(
            new ExternalPlugin()
                .createStatementFormatter(new Cluster("run", List.of(node), Map.of()), Map.of())
                .orElseThrow()
                .formatTransaction(
                    new Transaction(List.of(new Append(7, 1), read), node), Duration.ofSeconds(2)))
        .containsExactly(
            new Statement(
                "{\"type\":\"execute\",\"operations\":[[\"append\",7,1],[\"read\",7,null]]}",
                List.of(read)));
  }
}

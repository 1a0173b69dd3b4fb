package io.isoproof.databases.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Node;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MongoDbDatabaseTest {
  @ParameterizedTest
  @CsvSource({"ismaster, true", "secondary, true", "isreplicaset, false"})
  void detectsInitiationFromAnyReachableMember(String lastMemberState, boolean expected) {
    var replicaSet =
        new Topology.ReplicaSet(
            "run",
            Topology.Role.UNSHARDED,
            IntStream.range(0, 3)
                .mapToObj(index -> new Node(index, "n" + index, "host", index))
                .toList());
    Function<Node, Document> describeNode =
        node ->
            switch (node.index()) {
              case 0 -> new Document("isreplicaset", true);
              case 1 -> throw new IllegalStateException("n1 is unreachable");
              default -> new Document(lastMemberState, true);
            };

    assertThat(MongoDbDatabase.isInitiated(replicaSet, describeNode)).isEqualTo(expected);
  }
}

package io.isoproof.databases.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.isoproof.api.IndexTable;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.MicroOperation.Append;
import io.isoproof.api.MicroOperation.Read;
import io.isoproof.api.Node;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import io.isoproof.api.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperationCodecTest {
  private final ObjectMapper mapper = new ObjectMapper();
  private final List<Read> rangeReads = new Query(ReadPattern.KEY_RANGE, 8, 3).getReads();

  @Test
  void writesEachQueryOnceAndTheBucketOfEachKeyInTheIndexTable() {
    List<MicroOperation> operations = new ArrayList<>(rangeReads);
    operations.add(new Append(IndexTable.FIRST_KEY + 1, 5));
    operations.addAll(new Query(ReadPattern.SECONDARY_INDEX, IndexTable.FIRST_KEY, 4).getReads());
    operations.add(new Read(9, Duration.ofSeconds(2)));

    assertThat(formatOperations("Key-Range, secondary-index,pause", operations))
        .isEqualTo(
            """
            [["key-range",8,10],["append",600500000001,5,150125000000],\
            ["secondary-index",600500000000,600500000003,150125000000],\
            ["pause",2000,null],["read",9,null]]\
            """);
  }

  @Test
  void programWithoutAnIndexTableGetsNoBucket() {
    assertThat(formatOperations("", List.of(new Read(IndexTable.FIRST_KEY))))
        .isEqualTo("[[\"read\",600500000000,null]]");
  }

  @Test
  void matchesRowsByKeyAndReportsMissingAndRepeatedOnes() throws Exception {
    setRows("[[10,[3]],[8,[1,2]],[10,[3]]]");

    assertThat(rangeReads.get(0).getResult()).containsExactly(1, 2);
    assertThat(rangeReads.get(1).hasMissingRow()).isTrue();
    assertThat(rangeReads.get(2).getCorruption()).contains("2 rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "[1,2]", "[[1,2,3]]", "[[\"8\",[1]]]", "[[8,null]]"})
  void rejectsAResultThatIsNoArrayOfRows(String rows) {
    assertThatThrownBy(() -> setRows(rows)).isInstanceOf(ProgramException.class);
  }

  private void setRows(String rows) throws Exception {
    OperationCodec.setResults(rangeReads.subList(0, 1), mapper.readTree("[" + rows + "]"));
  }

  private String formatOperations(String kinds, List<MicroOperation> operations) {
    ArrayNode output = mapper.createArrayNode();
    new OperationCodec(ProgramFeatures.parseOptions(Map.of("operations", kinds)))
        .writeOperations(new Transaction(operations, new Node(0, "n1", "127.0.0.1", 1)), output);
    return output.toString();
  }
}

package io.isoproof.databases.reference.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.MicroOperation.Read;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionCodecTest {
  @ParameterizedTest
  @ValueSource(strings = {"0780", "07ffffffffffffffffffffff01"})
  void readsATruncatedOrOverlongElementAsCorrupt(String listHex) {
    ByteBuf result = Unpooled.buffer();
    TransactionCodec.writeOutcome(result, TransactionStep.Outcome.SUCCESS);
    TransactionCodec.writeList(result, Unpooled.wrappedBuffer(HexFormat.of().parseHex(listHex)));
    TransactionCodec.writeList(result, Unpooled.wrappedBuffer(new byte[] {8}));

    assertThat(
            TransactionCodec.readResult(result, /* isLastStep= */ true, /* readCount= */ 2).lists())
        .containsExactly(new long[] {7, Read.CORRUPT_ELEMENT}, new long[] {8});
  }
}

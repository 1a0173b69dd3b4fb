package io.isoproof.databases.reference.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VarintsTest {
  /** With free capacity and following bytes, the buffer is accessed by words. */
  @ParameterizedTest
  @ValueSource(ints = {0, 16})
  void encodesValuesOfEveryLengthAsLeb128(int paddingLength) {
    SplittableRandom random = new SplittableRandom(1);
    for (int shift = 0; shift < Long.SIZE; shift++) {
      for (long value : new long[] {-1L >>> shift, 1L << shift, random.nextLong() >>> shift, 0}) {
        byte[] expected = new byte[Varints.MAX_LENGTH];
        int length = Varints.writeLong(expected, 0, value);
        ByteBuf buffer = Unpooled.buffer(paddingLength);

        Varints.writeLong(buffer, value);

        assertThat(ByteBufUtil.getBytes(buffer)).isEqualTo(Arrays.copyOf(expected, length));
        for (int index = 0; index < paddingLength; index++) {
          buffer.writeByte(random.nextInt());
        }
        assertThat(Varints.readLong(buffer)).isEqualTo(value);
        assertThat(buffer.readableBytes()).isEqualTo(paddingLength);
      }
    }
  }
}

package io.isoproof.databases.reference.protocol;

import io.isoproof.api.MicroOperation;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * The lists of some keys, as the reply to a {@link ScanRequest}: the 32-bit end offset of each
 * list, and then the elements of all lists. It reuses its array. Not thread-safe.
 */
public final class EncodedLists {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes = {};
  private int listCount;
  private int addedListCount;
  private int byteCount;

  /** Removes all lists. {@code newListCount} lists must then be added. */
  public void reset(int newListCount) {
    listCount = newListCount;
    addedListCount = 0;
    byteCount = 0;
    reserveBytes(listCount * Integer.BYTES);
  }

  public void addList(ByteBuffer elements) {
    endList(elements.remaining());
    addElements(
        elements.array(), elements.arrayOffset() + elements.position(), elements.remaining());
  }

  /** Adds a list that ends {@code offset} bytes into the next call of {@link #addElements}. */
  public void endList(int offset) {
    INTS.set(bytes, addedListCount++ * Integer.BYTES, byteCount + offset);
  }

  public void addElements(byte[] source, int start, int length) {
    reserveBytes(length);
    System.arraycopy(source, start, bytes, byteCount - length, length);
  }

  private void reserveBytes(int length) {
    byteCount = Math.addExact(byteCount, length);
    if (byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(byteCount, 2 * bytes.length));
    }
  }

  /** Returns a view of one list's elements, which is valid until the next {@link #reset}. */
  public ByteBuffer getList(int index) {
    return ByteBuffer.wrap(bytes, getStart(index), getEnd(index) - getStart(index));
  }

  /** Returns a view of the whole reply. */
  public ByteBuffer getBytes() {
    return ByteBuffer.wrap(bytes, 0, byteCount);
  }

  private int getStart(int index) {
    return index == 0 ? listCount * Integer.BYTES : getEnd(index - 1);
  }

  private int getEnd(int index) {
    return (int) INTS.get(bytes, index * Integer.BYTES);
  }

  public void writeLists(DataOutputStream output) throws IOException {
    output.writeInt(byteCount);
    output.write(bytes, 0, byteCount);
    output.flush();
  }

  /** Replaces the lists by the {@code newListCount} that {@link #writeLists} has written. */
  public void readLists(DataInputStream input, int newListCount) throws IOException {
    int length = input.readInt();
    reset(newListCount);
    if (length < byteCount || length > Frames.MAX_REPLY_LENGTH) {
      throw new IOException("A reply with " + listCount + " lists has " + length + " bytes");
    }
    reserveBytes(length - byteCount);
    input.readFully(bytes, 0, length);
  }

  /** Sets each list as the result of the read that {@code reads} returns for its index. */
  public void decodeLists(IntFunction<MicroOperation> reads) {
    long[] scratch = {};
    for (int index = 0; index < listCount; index++) {
      int start = getStart(index);
      int end = getEnd(index);
      scratch = end - start > scratch.length ? new long[2 * (end - start)] : scratch;
      ((MicroOperation.Read) reads.apply(index))
          .setResult(TransactionCodec.decodeElements(bytes, start, end, scratch));
    }
  }
}

package io.isoproof.checker.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Calls {@code madvise}. Advice never changes the contents of memory. Any thread may use this. */
final class MemoryAdvice {
  private static final int MADV_RANDOM = 1;
  private static final int MADV_WILLNEED = 3;

  private static final MethodHandle MADVISE =
      linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private static final long PAGE_BYTES = queryPageBytes();

  /** The kernel truncates a request to the device's read-ahead size, which is rarely smaller. */
  private static final long MAX_REQUEST_BYTES = 128 << 10;

  private MemoryAdvice() {}

  /** Makes a page fault in the range read one page, whatever the device's read-ahead size is. */
  static void disableReadAhead(long address, long byteCount) {
    adviseRange(address, byteCount, MADV_RANDOM);
  }

  /** Starts to read the pages of the range that the page cache lacks. */
  static void requestPages(long address, long byteCount) {
    long end = address + byteCount;
    for (long start = address & -PAGE_BYTES; start < end; start += MAX_REQUEST_BYTES) {
      adviseRange(start, Math.min(MAX_REQUEST_BYTES, end - start), MADV_WILLNEED);
    }
  }

  /** Ignores the result: a range with an unmapped part fails, but the rest takes the advice. */
  private static void adviseRange(long address, long byteCount, int advice) {
    try {
      int _ = (int) MADVISE.invokeExact(address, byteCount, advice);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call madvise with advice " + advice, e);
    }
  }

  private static int queryPageBytes() {
    try {
      return (int) linkFunction("getpagesize", FunctionDescriptor.of(JAVA_INT)).invokeExact();
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call getpagesize", e);
    }
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}

package io.isoproof.checker.inference.key;

import io.isoproof.checker.storage.MemoryPool;
import io.isoproof.checker.storage.ReadAhead;
import io.isoproof.checker.storage.Storage;
import io.isoproof.history.storage.MappedPageLimiter;
import java.nio.file.Path;

/** Creates storage that never needs a scratch file. */
final class TestStorage {
  private TestStorage() {}

  static Storage createStorage() {
    return new Storage(
        createPool(),
        createPool(),
        createPool(),
        createPool(),
        new MappedPageLimiter(0),
        new ReadAhead());
  }

  private static MemoryPool createPool() {
    return new MemoryPool(Long.MAX_VALUE, Path.of("unused"));
  }
}

package io.isoproof.agent.volume;

import io.isoproof.agent.os.CLibrary;
import io.isoproof.agent.os.CLibrary.ErrnoException;
import io.isoproof.core.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What can be wrong with the volume of a running node. Each is confirmed when it is applied. */
public enum Impairment {
  /** Writes block. */
  FROZEN {
    @Override
    void applyTo(MountedFileSystem fileSystem) throws IOException {
      fileSystem.freezeWrites();
    }

    @Override
    boolean isPresentOn(MountedFileSystem fileSystem) throws IOException {
      // Linux has no query for this, but refuses to freeze twice.
      return !(fileSystem.tryFreezeWrites() && fileSystem.thawWrites());
    }
  },

  /** Writes that need a new block fail with ENOSPC. */
  FULL {
    @Override
    void applyTo(MountedFileSystem fileSystem) throws IOException {
      Path filler = Files.write(resolveFiller(fileSystem), new byte[0]);
      try (NativeFile content = NativeFile.openForWriting(filler)) {
        long chunkBytes = Math.max(BLOCK_BYTES, Long.highestOneBit(fileSystem.measureFreeBytes()));
        while (chunkBytes >= BLOCK_BYTES) {
          try {
            content.allocateSpace(Files.size(filler), chunkBytes);
          } catch (ErrnoException e) {
            e.rethrowUnless(CLibrary.ENOSPC);
            chunkBytes /= 2;
          }
        }
      }
    }

    @Override
    boolean isPresentOn(MountedFileSystem fileSystem) {
      return Files.exists(resolveFiller(fileSystem));
    }
  },

  /** Whatever reaches the device fails with EIO. Only a new mount ends this. */
  FAILING {
    @Override
    void applyTo(MountedFileSystem fileSystem) throws IOException {
      fileSystem.getDevice().fenceDevice();
      try {
        DurableFiles.syncPath(fileSystem.writeCanary());
      } catch (IOException _) {
        return;
      }
      throw new IOException("a synced write to its volume still succeeds");
    }

    @Override
    boolean isPresentOn(MountedFileSystem fileSystem) throws IOException {
      return fileSystem.getDevice().isFenced();
    }
  };

  private static final int BLOCK_BYTES = 4096;

  abstract void applyTo(MountedFileSystem fileSystem) throws IOException;

  abstract boolean isPresentOn(MountedFileSystem fileSystem) throws IOException;

  private static Path resolveFiller(MountedFileSystem fileSystem) {
    return fileSystem.resolveFile(".isoproof-filler");
  }

  /** Removes {@link #FROZEN} and {@link #FULL}, if they are present. */
  static void removeFrom(MountedFileSystem fileSystem) throws IOException {
    fileSystem.thawWrites();
    if (!FAILING.isPresentOn(fileSystem) && Files.deleteIfExists(resolveFiller(fileSystem))) {
      // ext4 reuses the blocks only after a commit of its journal.
      DurableFiles.syncPath(fileSystem.resolveFile("."));
    }
  }
}

package io.isoproof.history.compression;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/**
 * Inflates as much of the first gzip member as possible in parallel. The superclass reads the
 * header, inflates the rest, verifies the checksum of all output, and reports every error. One
 * thread owns an instance at a time.
 */
public final class ParallelGzipInputStream extends GZIPInputStream {
  private static final int CHUNK_BYTES = 512 << 10;

  private @Nullable InflationPipeline pipeline;
  private ByteBuffer output = ByteBuffer.allocate(0);
  private long parallelByteCount;

  /** Includes earlier output in the count that the gzip trailer is compared with. */
  private static final class ResumedInflater extends Inflater {
    private long earlierByteCount;

    ResumedInflater(long earlierByteCount) {
      super(true);
      this.earlierByteCount = earlierByteCount;
    }

    @Override
    public long getBytesWritten() {
      return earlierByteCount + super.getBytesWritten();
    }

    @Override
    public void reset() {
      super.reset();
      earlierByteCount = 0;
    }
  }

  /** Creates a stream that inflates up to {@code parallelism} ranges at a time. */
  public ParallelGzipInputStream(InputStream source, int parallelism) throws IOException {
    this(source, parallelism, CHUNK_BYTES);
  }

  ParallelGzipInputStream(InputStream source, int parallelism, int chunkBytes) throws IOException {
    super(source, chunkBytes);
    pipeline = new InflationPipeline(source, parallelism, chunkBytes);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    while (pipeline != null && !output.hasRemaining()) {
      Optional<ByteBuffer> next = pipeline.takeOutput();
      if (next.isPresent()) {
        output = next.get();
      } else {
        resumeSequentially(pipeline);
      }
    }
    if (pipeline == null) {
      return super.read(target, offset, length);
    }
    int count = Math.min(length, output.remaining());
    output.get(target, offset, count);
    crc.update(target, offset, count);
    parallelByteCount += count;
    return count;
  }

  /** Returns how many of the bytes read were inflated in parallel. */
  long getParallelByteCount() {
    return parallelByteCount;
  }

  private void resumeSequentially(InflationPipeline ended) {
    inf.end();
    inf = new ResumedInflater(parallelByteCount);
    inf.setDictionary(ended.getWindow().copyBytes());
    in = ended.openRemainder();
    pipeline = null;
  }
}

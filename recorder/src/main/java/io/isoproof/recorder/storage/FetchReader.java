package io.isoproof.recorder.storage;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.storage.LogFormat;
import io.isoproof.recorder.protocol.Message.Fetch;
import io.isoproof.recorder.protocol.Message.FetchReply;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Answers a {@link Fetch} from the oldest file that holds a requested batch. Worker segments are
 * sent as they are, so a long catch-up costs this recorder no decoding. Owned by the replica's
 * thread.
 */
final class FetchReader {
  private static final int MAX_REPLY_BYTES = 2 << 20;

  private final Disk disk;
  private final FileCatalog catalog;
  private final List<RollingLog> logs;

  FetchReader(Disk disk, FileCatalog catalog, List<RollingLog> logs) {
    this.disk = disk;
    this.catalog = catalog;
    this.logs = logs;
  }

  void read(Fetch fetch, Consumer<FetchReply> onRead) {
    Optional<DataFile> file = catalog.findOldestFile(fetch.firstSequences());
    if (fetch.segmentsOnly() && file.filter(DataFile::isSegment).isEmpty()) {
      onRead.accept(new FetchReply(fetch.requestId(), List.of()));
    } else if (file.isPresent()) {
      readClosedFile(file.get(), fetch, onRead);
    } else {
      readOpenLogs(fetch, onRead);
    }
  }

  private void readClosedFile(DataFile file, Fetch fetch, Consumer<FetchReply> onRead) {
    catalog.readInBackground(
        file,
        () -> {
          FetchReply reply =
              file.isSegment() && !file.ranges().isControl()
                  ? new FetchReply(fetch.requestId(), List.of(), file.readSegment(disk))
                  : selectBatches(file.readBatches(disk), fetch);
          return () -> onRead.accept(reply);
        });
  }

  private void readOpenLogs(Fetch fetch, Consumer<FetchReply> onRead) {
    List<Batch> batches = new ArrayList<>();
    logs.forEach(log -> batches.addAll(log.getOpenBatches()));
    onRead.accept(selectBatches(batches, fetch));
  }

  /** Selects the batches that continue the requested streams without a gap. */
  private static FetchReply selectBatches(List<Batch> batches, Fetch fetch) {
    Int2LongMap nextSequences = new Int2LongOpenHashMap(fetch.firstSequences().toMap());
    List<Batch> selected = new ArrayList<>();
    long byteCount = 0;
    for (Batch batch : batches) {
      if (byteCount < MAX_REPLY_BYTES
          && nextSequences.replace(batch.stream(), batch.sequence(), batch.sequence() + 1)) {
        selected.add(batch);
        byteCount += LogFormat.getRecordLength(batch);
      }
    }
    return new FetchReply(fetch.requestId(), selected);
  }
}

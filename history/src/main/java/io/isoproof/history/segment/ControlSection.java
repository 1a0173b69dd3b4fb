package io.isoproof.history.segment;

import io.isoproof.history.ControlRecord;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.history.codec.ColumnReader;
import io.isoproof.history.codec.ColumnWriter;
import io.isoproof.history.codec.ZigZag;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** The encoding of a segment's control records. */
final class ControlSection {
  /** The length of a section without records, which most segments have and no reader fetches. */
  static final int EMPTY_LENGTH = measureEmptySection();

  private ControlSection() {}

  private static int measureEmptySection() {
    ColumnWriter columns = new ColumnWriter(ColumnWriter.NO_COMPRESSION);
    writeRecords(columns, List.of());
    return columns.toChecksummedArray().length;
  }

  static void writeRecords(ColumnWriter columns, List<ControlRecord> records) {
    LongArrayList streams = new LongArrayList();
    LongArrayList sequences = new LongArrayList();
    ByteWriter documents = new ByteWriter();
    for (ControlRecord record : records) {
      streams.add(ZigZag.encode(record.stream()));
      sequences.add(record.sequence());
      documents.writeString(record.json());
    }
    columns.writeCount(records.size());
    columns.writeColumn(streams);
    columns.writeColumn(sequences);
    columns.writeBlob(documents);
  }

  static List<ControlRecord> readRecords(ColumnReader columns) {
    int recordCount = columns.readCount("control record count");
    long[] streams = columns.readColumn(recordCount);
    long[] sequences = columns.readColumn(recordCount);
    ByteReader documents = columns.readBlob();
    List<ControlRecord> records = new ArrayList<>();
    for (int index = 0; index < recordCount; index++) {
      int stream = (int) ZigZag.decode(streams[index]);
      records.add(new ControlRecord(stream, sequences[index], documents.readString()));
    }
    return records;
  }
}

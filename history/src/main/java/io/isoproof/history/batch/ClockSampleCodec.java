package io.isoproof.history.batch;

import io.isoproof.history.ClockSample;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;

/** The row encoding of a clock sample. The enclosing record gives the stream. */
public final class ClockSampleCodec {
  private ClockSampleCodec() {}

  public static void writeSample(ByteWriter writer, ClockSample sample) {
    writer.writeSigned(sample.recorder());
    writer.writeSigned(sample.incarnation());
    writer.writeSigned(sample.sendStamp());
    writer.writeSigned(sample.reading() - sample.sendStamp());
    writer.writeSigned(sample.receiveStamp() - sample.sendStamp());
  }

  public static ClockSample readSample(ByteReader reader, int stream) {
    int recorder = reader.readSignedInt();
    long incarnation = reader.readSigned();
    long sendStamp = reader.readSigned();
    long reading = sendStamp + reader.readSigned();
    long receiveStamp = sendStamp + reader.readSigned();
    return new ClockSample(stream, recorder, incarnation, sendStamp, reading, receiveStamp);
  }

  public static void writeHandover(ByteWriter writer, Handover handover) {
    writeSample(writer, handover.from());
    writeSample(writer, handover.to());
  }

  public static Handover readHandover(ByteReader reader, int stream) {
    return new Handover(readSample(reader, stream), readSample(reader, stream));
  }
}

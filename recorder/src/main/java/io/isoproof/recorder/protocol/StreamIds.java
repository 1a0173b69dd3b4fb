package io.isoproof.recorder.protocol;

/**
 * Worker streams have IDs from 0 upward; the control stream of epoch {@code e} has ID {@code -e}.
 */
public final class StreamIds {
  private StreamIds() {}

  public static boolean isControl(int stream) {
    return stream < 0;
  }

  public static int getControlStream(int epoch) {
    return -epoch;
  }

  public static int getEpoch(int controlStream) {
    return -controlStream;
  }
}

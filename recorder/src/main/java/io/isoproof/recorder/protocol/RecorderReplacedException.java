package io.isoproof.recorder.protocol;

/** Ends a recorder that has learned of its replacement. */
public final class RecorderReplacedException extends RuntimeException {
  public RecorderReplacedException(int recorder, int placementEpoch) {
    super("recorder " + recorder + " was replaced in placement epoch " + placementEpoch);
  }
}

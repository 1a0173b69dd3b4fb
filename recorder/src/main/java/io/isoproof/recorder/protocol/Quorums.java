package io.isoproof.recorder.protocol;

/** Majority arithmetic. */
public final class Quorums {
  private Quorums() {}

  public static int getMajoritySize(int recorderCount) {
    return recorderCount / 2 + 1;
  }
}

package io.isoproof.recorder.protocol;

/** Builds crash vectors with chosen incarnations. */
public final class TestVectors {
  private TestVectors() {}

  public static CrashVector createVector(long... incarnations) {
    return new CrashVector(incarnations);
  }
}

package io.isoproof.proof;

/** The edges that count besides data dependencies. Each scope includes those before it. */
public enum OrderScope {
  NONE,
  PROCESS,
  REALTIME;

  public boolean includes(OrderScope other) {
    return compareTo(other) >= 0;
  }
}

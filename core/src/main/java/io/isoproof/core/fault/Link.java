package io.isoproof.core.fault;

/** The packets that {@code from} sends to {@code to}. Each is a node name or {@link #CLIENTS}. */
public record Link(String from, String to) {
  /** Every process that is not a database node. */
  public static final String CLIENTS = "clients";

  public Link {
    if (from.equals(to)) {
      throw new IllegalArgumentException("from and to must differ, but both are " + from);
    }
  }

  public Link reverse() {
    return new Link(to, from);
  }
}

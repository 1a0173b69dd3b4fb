package io.isoproof.databases.reference.client;

/** A failed request. It has no stack trace, because write conflicts are frequent. */
public final class StoreException extends Exception {
  private final ErrorCode code;

  StoreException(ErrorCode code) {
    super(code.name(), null, false, false);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }
}

package io.isoproof.transport;

import java.io.IOException;

/** The peer received a request or a connection attempt and answered with an error. */
public final class RequestFailedException extends IOException {
  public RequestFailedException(String message) {
    super(message);
  }
}

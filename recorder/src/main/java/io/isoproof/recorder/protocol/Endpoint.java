package io.isoproof.recorder.protocol;

/** A destination of messages. */
public interface Endpoint {
  /** Sends without blocking. The message may be lost, delayed, reordered or duplicated. */
  void send(Message message);
}

package io.isoproof.benchmarks.forwarding;

import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.Transaction;

/** A client that leaves everything but the execution of transactions to another. */
public interface ForwardingClient extends Client {
  Client delegate();

  @Override
  default ErrorOutcome classifyError(Exception error, Transaction transaction) {
    return delegate().classifyError(error, transaction);
  }

  @Override
  default String describeError(Exception error) {
    return delegate().describeError(error);
  }

  @Override
  default boolean isConnected() {
    return delegate().isConnected();
  }

  @Override
  default void close() {
    delegate().close();
  }
}

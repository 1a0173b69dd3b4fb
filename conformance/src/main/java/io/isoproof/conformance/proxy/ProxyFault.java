package io.isoproof.conformance.proxy;

/** What a {@link FaultProxy} does to the connections that are open when the fault starts. */
public enum ProxyFault {
  /** Delivers requests and discards replies, so that the client times out. */
  REPLY_LOSS,
  /** Delivers requests, and closes the connection instead of delivering the next reply. */
  CONNECTION_LOSS,
  /** Delivers requests only once the fault is healed. */
  REQUEST_DELAY,
  /** Closes the client's side at its next request, and delivers that once the fault is healed. */
  DISCONNECTED_REQUEST_DELAY,

  /** Discards requests, so that the client times out. */
  REQUEST_LOSS,

  /** Closes the connection instead of delivering the next request. */
  DISCONNECTED_REQUEST_LOSS;

  boolean discardsReplies() {
    return this == REPLY_LOSS || this == CONNECTION_LOSS;
  }

  boolean delaysRequests() {
    return this == REQUEST_DELAY || this == DISCONNECTED_REQUEST_DELAY;
  }
}

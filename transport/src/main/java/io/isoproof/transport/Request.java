package io.isoproof.transport;

/**
 * A record that is sent as JSON and answered with one reply.
 *
 * @param <R> the reply type, or {@link Void} for a reply without content
 */
@SuppressWarnings("UnusedTypeParameter") // MessageCodec reads R by reflection.
public interface Request<R> {}

package io.isoproof.recorder;

import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Collects the messages sent to it. */
public final class TestEndpoint implements Endpoint {
  private final List<Message> messages = new ArrayList<>();

  public static List<TestEndpoint> createEndpoints(int count) {
    return Stream.generate(TestEndpoint::new).limit(count).toList();
  }

  @Override
  public void send(Message message) {
    messages.add(message);
  }

  /** Removes and returns the messages of one type. */
  public <T extends Message> List<T> takeMessages(Class<T> type) {
    List<T> taken = messages.stream().filter(type::isInstance).map(type::cast).toList();
    messages.removeIf(type::isInstance);
    return taken;
  }
}

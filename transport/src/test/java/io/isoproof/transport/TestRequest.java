package io.isoproof.transport;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Duration;
import java.util.List;

sealed interface TestRequest<R> extends Request<R> {
  Protocol PROTOCOL = new Protocol("run-1", List.of(TestRequest.class), Duration.ZERO);

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
  record Repeat(Duration value, int count) implements TestRequest<List<Duration>> {}

  record EncodeText(String text) implements TestRequest<byte[]> {}

  record Fail(String message) implements TestRequest<Void> {}

  record Block() implements TestRequest<Void> {}
}

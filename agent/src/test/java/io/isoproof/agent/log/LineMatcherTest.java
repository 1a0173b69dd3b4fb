package io.isoproof.agent.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LineMatcherTest {
  @Test
  void segmentThatEndsWithTheBufferIsQuotedWithoutTheStartOfASecret() {
    LineMatcher matcher =
        new LineMatcher(List.of("PANIC"), text -> text.replace("hunter2", "[redacted]"));
    LogFile.Segment segment =
        new LogFile.Segment("PANIC: login with hunte", true, LogFile.End.BUFFER, 0);

    assertThat(matcher.findExcerpt(segment, true)).contains("PANIC...");
  }

  @Test
  void matchThatReachesTheEndOfTheBufferIsQuotedWithoutTheStartOfASecret() {
    LineMatcher matcher =
        new LineMatcher(List.of("PANIC.*"), text -> text.replace("hunter2", "[redacted]"));
    LogFile.Segment segment =
        new LogFile.Segment("12:00 PANIC: login with hunte", true, LogFile.End.BUFFER, 0);

    assertThat(matcher.findExcerpt(segment, true)).contains("12:00 ...");
  }
}

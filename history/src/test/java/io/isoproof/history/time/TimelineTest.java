package io.isoproof.history.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.ClockSample;
import io.isoproof.history.Timing;
import io.isoproof.history.batch.ClockId;
import io.isoproof.history.batch.Handover;
import io.isoproof.history.segment.SegmentSummary;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private static final ClockSample FROM = new ClockSample(0, 0, 1, 10, 500, 20);
  private static final ClockSample TO = new ClockSample(0, 1, 1, 21, 70, 30);

  @Test
  void aHandoverPlacesLaterReadingsAfterEarlierOnesWhateverTheirValues() {
    Timeline timeline = buildTimeline(new Handover(FROM, TO));

    assertThat(timeline.getTime(ClockId.of(FROM), 499)).isEqualTo(499);
    assertThat(timeline.getTime(ClockId.of(TO), 71)).isEqualTo(501);
  }

  @Test
  void readingsEqualToThoseOfAHandoverHaveNoTimeBecauseEitherClockMayBeFrozen() {
    Timeline timeline = buildTimeline(new Handover(FROM, TO));

    assertThat(timeline.getTime(FROM)).isEqualTo(Timeline.NO_TIME);
    assertThat(timeline.getTime(TO)).isEqualTo(Timeline.NO_TIME);
  }

  @Test
  void ignoresAHandoverWhoseStampsProveNoOrder() {
    Timeline timeline = buildTimeline(new Handover(FROM, new ClockSample(0, 1, 1, 20, 70, 30)));

    assertThat(timeline.getTime(ClockId.of(TO), 71)).isEqualTo(Timeline.NO_TIME);
  }

  @Test
  void anotherIncarnationOfTheSameRecorderHasNoTime() {
    assertThat(buildTimeline().getTime(new ClockId(0, 2), 600)).isEqualTo(Timeline.NO_TIME);
  }

  @Test
  void aStampEqualToThatOfASampleIsNotOrderedWithIt() {
    StampMapper mapper = createMapper(FROM);

    assertThat(mapper.getLatestEnd(9)).isEqualTo(500);
    assertThat(mapper.getLatestEnd(10)).isEqualTo(Timing.NO_END);
    assertThat(mapper.getEarliestStart(20)).isEqualTo(Timing.NO_START);
    assertThat(mapper.getEarliestStart(21)).isEqualTo(500);
  }

  @Test
  void missingStampsStayMissing() {
    StampMapper mapper = createMapper(FROM);

    assertThat(mapper.getEarliestStart(Timing.NO_START)).isEqualTo(Timing.NO_START);
    assertThat(mapper.getLatestEnd(Timing.NO_END)).isEqualTo(Timing.NO_END);
  }

  private static Timeline buildTimeline(Handover... handovers) {
    TimelineBuilder builder = new TimelineBuilder();
    builder.addSegment(
        new SegmentSummary(0, 0, List.of(), LongList.of(), FROM, List.of(), List.of(handovers)),
        _ -> List.of());
    return builder.buildTimeline(true);
  }

  private static StampMapper createMapper(ClockSample sample) {
    Timeline timeline = buildTimeline();
    return new StampMapper(
        timeline, sample.stream(), List.of(new TimedSamples(timeline, List.of(sample))));
  }
}

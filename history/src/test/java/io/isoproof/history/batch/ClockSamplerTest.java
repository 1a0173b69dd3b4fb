package io.isoproof.history.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.ClockSample;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClockSamplerTest {
  private final BatchEncoder encoder = new BatchEncoder();
  private final ClockSampler sampler = new ClockSampler(encoder);
  private final List<ClockSample> samples = new ArrayList<>();
  private final List<Handover> handovers = new ArrayList<>();

  @Test
  void keepsOneSampleOfEachClockInEachInterval() {
    offerRoundTrips(0, 1_000, 0, 1, 2);
    decodeEvents();

    assertThat(samples).hasSize(300);
    assertThat(handovers).isEmpty();
  }

  @Test
  void roundsStampsOutward() {
    sampler.offerSample(new ClockSample(0, 0, 1, 130, 1_000, 140));
    decodeEvents();

    assertThat(samples).containsExactly(new ClockSample(0, 0, 1, 128, 896, 255));
  }

  @Test
  void recordsOneHandoverEachTimeAClockStops() {
    offerRoundTrips(0, 100, 0, 1);
    offerRoundTrips(100, 1_000, 1);
    offerRoundTrips(1_000, 1_100, 0, 1);
    offerRoundTrips(1_100, 2_000, 1);
    decodeEvents();

    assertThat(handovers)
        .containsExactly(
            new Handover(createSample(0, 90), createSample(1, 100)),
            new Handover(createSample(0, 1_090), createSample(1, 1_100)));
  }

  @Test
  void recordsNoHandoverAcrossAPauseOfTheProcess() {
    offerRoundTrips(0, 100, 0, 1);
    offerRoundTrips(90_000, 91_000, 1);
    decodeEvents();

    assertThat(handovers).isEmpty();
  }

  private void offerRoundTrips(int fromMillis, int toMillis, int... recorders) {
    for (int millis = fromMillis; millis < toMillis; millis++) {
      for (int recorder : recorders) {
        sampler.offerSample(createSample(recorder, millis));
      }
    }
  }

  private static ClockSample createSample(int recorder, long millis) {
    return new ClockSample(0, recorder, 1, millis * 1024, millis * 1024 + 256, millis * 1024 + 511);
  }

  private void decodeEvents() {
    BatchVisitor visitor =
        new BatchVisitor() {
          @Override
          public void visitClockSample(ClockSample sample) {
            samples.add(sample);
          }

          @Override
          public void visitHandover(Handover handover) {
            handovers.add(handover);
          }
        };
    new BatchDecoder().decodeBatch(new Batch(0, 0, encoder.finishBatch()), visitor);
  }
}

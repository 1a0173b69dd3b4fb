package io.isoproof.checker;

import static io.isoproof.checker.Histories.findAnomalies;
import static io.isoproof.proof.AnomalyType.DIRTY_UPDATE;
import static io.isoproof.proof.AnomalyType.DUPLICATE_ELEMENTS;
import static io.isoproof.proof.AnomalyType.FUTURE_READ;
import static io.isoproof.proof.AnomalyType.G0;
import static io.isoproof.proof.AnomalyType.G1A;
import static io.isoproof.proof.AnomalyType.G1B;
import static io.isoproof.proof.AnomalyType.GARBAGE_READ;
import static io.isoproof.proof.AnomalyType.G_SINGLE_ITEM;
import static io.isoproof.proof.AnomalyType.INCOMPATIBLE_ORDER;
import static io.isoproof.proof.AnomalyType.INTERNAL;
import static io.isoproof.proof.AnomalyType.LOST_UPDATE;
import static io.isoproof.proof.AnomalyType.LOST_WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.proof.AnomalyType;
import org.junit.jupiter.api.Test;

class DirectAnomalyTest {
  @Test
  void readsOfOwnAppendsAreValid() {
    assertThat(findAnomalies("ax1", "rx1 ax2 rx12 ax3 rx123", "rx123")).isEmpty();
  }

  @Test
  void writerMayCompleteAfterItsReader() {
    assertThat(findAnomalies("rx12", "ax2", "info ax1")).isEmpty();
  }

  @Test
  void readsOfTransactionsThatAreNotOkAreIgnored() {
    assertThat(findAnomalies("ax1", "fail rx9", "info rx11", "rx1")).isEmpty();
  }

  @Test
  void readOfFailedAppendIsAbortedRead() {
    assertThat(findAnomalies("fail ax1", "rx1")).containsExactly(G1A);
    assertThat(findAnomalies("rx1", "fail ax1")).containsExactly(G1A);
  }

  @Test
  void appendAfterFailedAppendIsDirtyUpdate() {
    assertThat(findAnomalies("fail ax1", "ax2", "rx12")).containsExactly(G1A, DIRTY_UPDATE);
  }

  @Test
  void readOfPartOfTransactionIsIntermediateRead() {
    assertThat(findAnomalies("ax1 ax2", "rx1")).containsExactly(G1B, G_SINGLE_ITEM);
  }

  @Test
  void findsIntermediateReadOfArchivedKey() {
    assertThat(findAnomalies("ax2 rx2 ax3", "ry", "rx2")).contains(G1B);
  }

  @Test
  void intermediateElementNeedNotBeLast() {
    assertThat(findAnomalies("ax1 ax2", "ax3", "rx13")).contains(G1B, G0);
  }

  @Test
  void appendsOutOfProgramOrderAreIncompatible() {
    assertThat(findAnomalies("ax1 ax2 ax3", "rx213")).containsExactly(INCOMPATIBLE_ORDER);
  }

  @Test
  void readThatContradictsItsTransactionIsInternal() {
    assertThat(findAnomalies("ax1 rx")).containsExactly(INTERNAL, AnomalyType.MISSED_OWN_APPEND);
    assertThat(findAnomalies("ax1", "rx rx rx1")).contains(INTERNAL);
  }

  @Test
  void readOfOwnLaterAppendIsFutureRead() {
    assertThat(findAnomalies("rx1 ax1")).containsExactly(FUTURE_READ);
    assertThat(findAnomalies("rx1", "rx1 ax1")).containsExactly(FUTURE_READ);
  }

  @Test
  void repeatedElementIsFoundInCompatibleAndIncompatibleReads() {
    assertThat(findAnomalies("ax1", "rx11")).containsExactly(DUPLICATE_ELEMENTS);
    assertThat(findAnomalies("ax1", "ax2", "rx1", "rx22"))
        .containsExactly(DUPLICATE_ELEMENTS, INCOMPATIBLE_ORDER);
  }

  @Test
  void elementWithoutWriterIsGarbage() {
    assertThat(findAnomalies("ax1", "rx19")).containsExactly(GARBAGE_READ);
  }

  @Test
  void twoUpdatesOfOneVersionAreLostUpdateEvenIfUnread() {
    assertThat(findAnomalies("ax1", "rx1 ax2", "rx1 ax3"))
        .containsExactly(LOST_UPDATE, G_SINGLE_ITEM);
  }

  @Test
  void appendThatSweepLacksIsLostWrite() {
    assertThat(findAnomalies("@0-1 ax1", "@2-3 sweep rx")).contains(LOST_WRITE);
    assertThat(findAnomalies("@0-1 ax1", "rx1", "ax2", "@2-3 sweep rx2"))
        .containsExactly(LOST_WRITE, INCOMPATIBLE_ORDER);
  }

  @Test
  void readBeforeSweepWithLaterRankDoesNotHideLostWrite() {
    assertThat(findAnomalies("@0-1 ax1", "@4-5 sweep rx", "@2-3 rx1")).contains(LOST_WRITE);
  }

  @Test
  void commitWitnessOfLostWriteNeedNotBeFirstReader() {
    assertThat(findAnomalies("info ax1 ay1", "@8-9 sweep rx1 ry", "@3-4 rx1")).contains(LOST_WRITE);
  }

  @Test
  void appendThatOverlapsSweepIsNotLost() {
    assertThat(findAnomalies("@0-2 ax1", "@2-3 sweep rx")).isEmpty();
  }

  @Test
  void appendThatRereadReturnsIsNotLost() {
    assertThat(findAnomalies("@0-1 ax1", "@2-3 sweep rx", "@4-5 sweep rx1"))
        .doesNotContain(LOST_WRITE);
  }

  @Test
  void indeterminateAppendIsLostOnlyIfReadBeforeSweep() {
    assertThat(findAnomalies("@0-1 info ax1", "@4-5 sweep rx")).isEmpty();
    assertThat(findAnomalies("@0-1 info ax1 ay1", "@4-5 sweep rx", "@6-7 sweep ry1")).isEmpty();
    assertThat(findAnomalies("@0-1 info ax1 ay1", "@2-3 ry1", "@4-5 sweep rx"))
        .contains(LOST_WRITE);
  }
}

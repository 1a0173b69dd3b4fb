package io.isoproof.checker.inference.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.storage.Storage;
import io.isoproof.history.digest.KeyRanges;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ActiveKeysTest {
  private static final long MAX_IDLE_RANKS = 1 << 23;
  private static final long BLOCK_RANKS = 1 << 16;

  @AutoClose private final Storage storage = TestStorage.createStorage();

  /**
   * The coldest of 20,000 and of 250,000 live keys have these mean distances between operations.
   */
  @ParameterizedTest
  @ValueSource(longs = {35_000, 460_000})
  void keyCountsAsRetiredOnlyAfterItsLastOperation(long meanGapRanks) {
    SplittableRandom random = new SplittableRandom(1);
    int prematureCount = 0;
    for (long key = 0; key < 200; key++) {
      ActiveKeys keys = new ActiveKeys(1 << 20, MAX_IDLE_RANKS, storage);
      KeyState state = keys.addState(key, 0);
      double operationRank = 0;
      long rank = 0;
      do {
        rank += BLOCK_RANKS;
        for (; operationRank < rank && state.operationCount < 64; state.operationCount++) {
          state.endRank = rank;
          operationRank += random.nextExponential() * meanGapRanks;
        }
        keys.recordUse(state, addRanks(KeySpaceClocks.START, key, state.endRank));
      } while (keys.selectRetiredStates(rank, addRanks(KeySpaceClocks.START, key, rank)).isEmpty());
      prematureCount += state.operationCount < 64 ? 1 : 0;
      assertThat(rank - state.endRank).isLessThan(20 * meanGapRanks);
    }

    assertThat(prematureCount).isLessThan(10);
  }

  @Test
  void keyStaysActiveWhileOnlyOtherKeySpacesAreUsed() {
    long key = KeyRanges.getFirstKeyOfKeySpace(0);
    ActiveKeys keys = new ActiveKeys(1 << 20, MAX_IDLE_RANKS, storage);
    KeyState state = keys.addState(key, 0);
    keys.recordUse(state, KeySpaceClocks.START);

    KeySpaceClocks clocks =
        addRanks(KeySpaceClocks.START, KeyRanges.getFirstKeyOfKeySpace(1), MAX_IDLE_RANKS);

    assertThat(keys.isRetired(state, clocks)).isFalse();
    assertThat(keys.isRetired(state, addRanks(clocks, key, MAX_IDLE_RANKS))).isTrue();
  }

  @Test
  void budgetHoldsATypicalKeyIn600BytesAndThenSelectsTheLeastRecentlyUsed() {
    ActiveKeys keys = new ActiveKeys(100 * 600, MAX_IDLE_RANKS, storage);
    for (long key = 0; keys.selectExcessStates().isEmpty(); key++) {
      KeyState state = keys.addState(key, 0);
      state.endRank = key == 7 ? 0 : 1;
      for (int value = 0; value < 24; value++) {
        state.elements.internElement(value);
      }
      keys.recordUse(state, KeySpaceClocks.START);
    }

    assertThat(keys.getStates()).hasSizeBetween(100, 150);
    assertThat(keys.selectExcessStates().getFirst().key).isEqualTo(7);
  }

  /** Returns the clocks after {@code rankCount} transactions in the key space of {@code key}. */
  private static KeySpaceClocks addRanks(KeySpaceClocks clocks, long key, long rankCount) {
    int[] operationCounts = new int[KeySpaceClocks.CLOCK_COUNT];
    operationCounts[KeySpaceClocks.findClock(key)] = 1;
    return clocks.addBlock(rankCount, operationCounts);
  }
}

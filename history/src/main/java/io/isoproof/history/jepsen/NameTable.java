package io.isoproof.history.jepsen;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Assigns 64-bit codes to keys, elements and processes that are not integers. The codes are the
 * lowest 2^31 longs, so an integer in that range is interned as a name too. One thread at a time
 * adds names; afterwards any thread may read them.
 */
final class NameTable {
  static final long FIRST_CODE = Long.MIN_VALUE;

  private final Object2IntOpenHashMap<String> indexes = new Object2IntOpenHashMap<>();
  private final List<String> names = new ArrayList<>();

  NameTable() {
    indexes.defaultReturnValue(-1);
  }

  static boolean isNameCode(long value) {
    return value <= FIRST_CODE + Integer.MAX_VALUE;
  }

  static int getIndex(long code) {
    return (int) (code - FIRST_CODE);
  }

  long internName(String name) {
    int index = indexes.putIfAbsent(name, names.size());
    if (index < 0) {
      index = names.size();
      names.add(name);
    }
    return FIRST_CODE + index;
  }

  /** Interns the names of {@code other}, and returns their codes in this table by index. */
  long[] internAll(NameTable other) {
    long[] codes = new long[other.names.size()];
    for (int index = 0; index < codes.length; index++) {
      codes[index] = internName(other.names.get(index));
    }
    return codes;
  }

  String formatValue(long value) {
    return isNameCode(value) ? names.get(getIndex(value)) : Long.toString(value);
  }

  /** Returns the names in the order of their codes. */
  List<String> getNames() {
    return names;
  }

  void clear() {
    indexes.clear();
    names.clear();
  }
}

package io.isoproof.history.segment;

/** The separately checksummed parts of a segment that follow its summary, in file order. */
enum Section {
  ROWS,
  WALL_TIMES,
  DETAILS,
  BATCHES,
  CLOCKS,
  PAIRING,
  CONTROL
}

package io.isoproof.checker.inference.archive;

/** Where the records of an archived key are stored. */
enum RecordPlacement {
  /** The details are in a log of their own, because only a late operation needs them. */
  RETIRED,
  /** The key is expected to be restored soon. */
  TEMPORARY,
  /** The end of the history visits the key, so both records stay in memory if possible. */
  WORK_LIST
}

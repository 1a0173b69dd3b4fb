package io.isoproof.cli;

/** The format of a verdict on standard output. */
enum OutputFormat {
  TEXT,
  JSON
}

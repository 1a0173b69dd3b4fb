package io.isoproof.campaign.shrink;

/** Turns a variant into a test file. */
public interface VariantWriter {
  /** Returns the text of a test file that works in any directory. */
  String formatTestFile(TestVariant variant);
}

package io.isoproof.checker.storage;

/** A range of off-heap memory. */
public record Extent(long address, long byteCount) {}

package io.isoproof.databases.reference.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/**
 * The changes between the previous checkpoint and {@code position}.
 *
 * @param documents the encoded elements of each modified document, by key
 */
public record Checkpoint(LogPosition position, List<Map.Entry<Long, ByteBuffer>> documents) {}

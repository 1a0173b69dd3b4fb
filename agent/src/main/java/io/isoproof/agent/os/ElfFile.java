package io.isoproof.agent.os;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/** Reads the section names of a program, as elf(5) describes them. */
public final class ElfFile {
  private static final int HEADER_LENGTH = 64;
  private static final int SECTION_HEADER_LENGTH = 64;
  private static final int MAX_NAME_TABLE_LENGTH = 1 << 20;

  /** The magic number, then the codes for 64 bits and for little-endian byte order. */
  private static final byte[] IDENTIFICATION = {0x7f, 'E', 'L', 'F', 2, 1};

  private ElfFile() {}

  /** Returns the section names, or none unless {@code file} is a 64-bit little-endian ELF file. */
  public static List<String> readSectionNames(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer header = readBytes(channel, 0, HEADER_LENGTH);
      long sectionTableOffset = header.getLong(0x28);
      if (!header.slice(0, IDENTIFICATION.length).equals(ByteBuffer.wrap(IDENTIFICATION))
          || sectionTableOffset <= 0) {
        return List.of();
      }
      long nameTableIndex = header.getChar(0x3e);
      ByteBuffer section =
          readBytes(
              channel,
              sectionTableOffset + nameTableIndex * SECTION_HEADER_LENGTH,
              SECTION_HEADER_LENGTH);
      long nameTableOffset = Math.max(0, section.getLong(0x18));
      int nameTableLength = Math.clamp(section.getLong(0x20), 0, MAX_NAME_TABLE_LENGTH);
      return List.of(
          StandardCharsets.ISO_8859_1
              .decode(readBytes(channel, nameTableOffset, nameTableLength))
              .toString()
              .split("\0", -1));
    }
  }

  /** Bytes beyond the end of the file are 0. */
  private static ByteBuffer readBytes(FileChannel channel, long offset, int length)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    channel.read(buffer, offset);
    return buffer.clear();
  }
}

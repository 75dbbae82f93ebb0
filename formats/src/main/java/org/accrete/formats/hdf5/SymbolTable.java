package org.accrete.formats.hdf5;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.jhdf.Utils;
import io.jhdf.exceptions.HdfException;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/**
 * The B-tree of a group in the format of HDF5 1.6. jHDF's reader takes lengths and addresses to be
 * of one size, and reads past the end of a node.
 */
final class SymbolTable {
  private static final int HEADER_BYTES = 8;
  private static final int SOFT_LINK = 2;

  /** An entry's kind, four spare bytes, and a note whose meaning depends on the kind. */
  private static final int TAIL_BYTES = 24;

  /** The name and a soft link's path are offsets in the group's heap. */
  record Entry(int name, long header, OptionalInt softLink) {}

  private SymbolTable() {}

  static List<Entry> entries(HdfBackingStorage file, long tree) {
    List<Entry> entries = new ArrayList<>();
    collect(file, tree, entries);
    return entries;
  }

  /** The entry that lies at an address, as the root group's does. */
  static Entry entryAt(HdfBackingStorage file, long address) {
    return entry(file, file.readBufferFromAddress(address, entryBytes(file)));
  }

  private static Entry entry(HdfBackingStorage file, ByteBuffer bytes) {
    int name = Utils.readBytesAsUnsignedInt(bytes, file.getSizeOfLengths());
    long header = Utils.readBytesAsUnsignedLong(bytes, file.getSizeOfOffsets());
    int tail = bytes.position();
    bytes.position(tail + TAIL_BYTES);
    return new Entry(
        name,
        header,
        bytes.getInt(tail) == SOFT_LINK
            ? OptionalInt.of(bytes.getInt(tail + 8))
            : OptionalInt.empty());
  }

  private static int entryBytes(HdfBackingStorage file) {
    return file.getSizeOfLengths() + file.getSizeOfOffsets() + TAIL_BYTES;
  }

  private static void collect(HdfBackingStorage file, long node, List<Entry> entries) {
    ByteBuffer header = file.readBufferFromAddress(node, HEADER_BYTES);
    int count = header.getChar(6);
    int addressBytes = file.getSizeOfOffsets();
    int keyBytes = file.getSizeOfLengths();
    if (header.slice(0, 4).equals(US_ASCII.encode("SNOD"))) {
      ByteBuffer bytes = file.readBufferFromAddress(node + HEADER_BYTES, count * entryBytes(file));
      while (bytes.hasRemaining()) {
        entries.add(entry(file, bytes));
      }
    } else if (header.slice(0, 5).equals(US_ASCII.encode("TREE\0"))) {
      ByteBuffer bytes =
          file.readBufferFromAddress(
              node + HEADER_BYTES + 2L * addressBytes, count * (keyBytes + addressBytes));
      while (bytes.hasRemaining()) {
        bytes.position(bytes.position() + keyBytes);
        collect(file, Utils.readBytesAsUnsignedLong(bytes, addressBytes), entries);
      }
    } else {
      throw new HdfException("its table of names is damaged");
    }
  }
}

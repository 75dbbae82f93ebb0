package org.accrete.formats.hdf5;

import io.jhdf.Utils;
import io.jhdf.exceptions.HdfException;
import io.jhdf.object.datatype.DataType;
import java.nio.ByteBuffer;

/**
 * Reads a type. jHDF makes room for all the members that a compound claims, and compounds nest, so
 * the type is walked first to see that its members are there. The walk also rewrites what is newer
 * than jHDF into an older form of the same layout.
 */
final class BoundedType {
  private static final int OPAQUE = 5;
  private static final int REFERENCE = 7;

  // The classes of type that hold other types.
  private static final int COMPOUND = 6;
  private static final int ENUMERATION = 8;
  private static final int VARIABLE_LENGTH = 9;
  private static final int ARRAY = 10;
  private static final int COMPLEX = 11;

  // Versions 4 and 5 only add kinds of reference, and complex numbers.
  private static final int JHDF_VERSION = 3;
  private static final int NEWEST_VERSION = 5;

  private static final int HEADER_BYTES = 8;
  private static final int MOST_DEPTH = 32;

  /** In version 1, a member's shape lies between its offset and its type. */
  private static final int SHAPE_BYTES = 28;

  private BoundedType() {}

  static DataType read(ByteBuffer bytes) {
    ByteBuffer copy = ByteBuffer.allocate(bytes.remaining()).order(bytes.order()).put(bytes);
    skip(copy.rewind(), 0);
    return DataType.readDataType(copy.rewind());
  }

  /** A complex number becomes a sequence of its parts, which is no more a column than it is. */
  private static void downgrade(ByteBuffer bytes, int start) {
    int version = Byte.toUnsignedInt(bytes.get(start)) >> 4;
    int kind = bytes.get(start) & 0xF;
    if (version > JHDF_VERSION && version <= NEWEST_VERSION) {
      if (kind == COMPLEX) {
        bytes.putInt(start, JHDF_VERSION << 4 | VARIABLE_LENGTH);
      } else {
        bytes.put(start, (byte) (JHDF_VERSION << 4 | kind));
      }
    }
  }

  private static void skip(ByteBuffer bytes, int depth) {
    int start = bytes.position();
    downgrade(bytes, start);
    int version = Byte.toUnsignedInt(bytes.get(start)) >> 4;
    int kind = bytes.get(start) & 0xF;
    if (depth > MOST_DEPTH) {
      throw new HdfException("its type is damaged, or is nested too deeply");
    }
    if (kind == OPAQUE && bytes.get(start + 1) == 0) {
      // jHDF needs a tag, and h5py writes none. A reference is as short, and is no column either.
      bytes.putInt(start, 1 << 4 | REFERENCE);
    } else if (kind == REFERENCE) {
      // jHDF refuses a reference to a region, which its size tells from one to an object.
      bytes.putInt(start, 1 << 4 | REFERENCE);
    } else if (kind == OPAQUE) {
      // jHDF also needs a zero at its end, which a tag that fills its room lacks.
      bytes.put(start + HEADER_BYTES + Byte.toUnsignedInt(bytes.get(start + 1)) - 1, (byte) 0);
    }
    bytes.position(start + HEADER_BYTES);
    if (kind == COMPOUND) {
      skipMembers(bytes, start, version, depth);
      return;
    } else if (kind == ARRAY) {
      int rank = Byte.toUnsignedInt(bytes.get());
      bytes.position(bytes.position() + (version == 2 ? 3 + 8 * rank : 4 * rank));
    }
    if (kind == ARRAY || kind == ENUMERATION || kind == VARIABLE_LENGTH) {
      skip(bytes, depth + 1);
    }
    // What it holds has been checked, so jHDF can find its end.
    DataType.readDataType(bytes.position(start));
  }

  private static void skipMembers(ByteBuffer bytes, int start, int version, int depth) {
    int members = bytes.getChar(start + 1);
    if (members > bytes.remaining() / HEADER_BYTES) {
      throw new HdfException("its type is damaged, or has too many members");
    }
    int alignment = version < 3 ? Long.BYTES : 1;
    int offsetBytes = version < 3 ? 4 : Utils.bytesNeededToHoldNumber(bytes.getInt(start + 4));
    for (int member = 0; member < members; member++) {
      int name = bytes.position();
      Utils.readUntilNull(bytes);
      int nameBytes = Math.ceilDiv(bytes.position() - name, alignment) * alignment;
      bytes.position(name + nameBytes + offsetBytes + (version == 1 ? SHAPE_BYTES : 0));
      skip(bytes, depth + 1);
    }
  }
}

package org.accrete.formats.hdf5;

import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.EnumDataType;
import io.jhdf.object.datatype.FixedPoint;
import io.jhdf.object.datatype.FloatingPoint;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import org.accrete.core.columns.Type;

/**
 * Decodes one of HDF5's numeric types, of any precision: SWIFT writes integers of 40 bits and
 * floats of 18. jHDF knows only the usual ones, and would make an object of each unsigned 64-bit
 * id.
 *
 * @param type the type that holds every value exactly
 * @param decoder from an element's bits to a value of that type
 */
record Hdf5Number(Type type, int size, ByteOrder order, LongUnaryOperator decoder) {
  private static final int IMPLIED_LEADING_BIT = 2;
  private static final LongUnaryOperator AS_IT_IS = LongUnaryOperator.identity();

  /** Empty for anything but an integer, an enumeration or a float of 1, 2, 4 or 8 bytes. */
  static Optional<Hdf5Number> of(DataType element) {
    int size = element.getSize();
    if (Integer.bitCount(size) != 1 || size > Long.BYTES) {
      return Optional.empty();
    }
    return switch (element) {
      case FixedPoint integer ->
          Optional.of(
              new Hdf5Number(
                  integer.isSigned() ? Type.NUMBER : Type.UNSIGNED,
                  size,
                  integer.getByteOrder(),
                  decoder(integer)));
      case FloatingPoint real when real.getMantissaNormalization() == IMPLIED_LEADING_BIT ->
          Optional.of(new Hdf5Number(Type.FLOAT, size, real.getByteOrder(), decoder(real)));
      // That is how h5py writes a boolean, such as a mask.
      case EnumDataType names when names.getBaseType().getSize() == size -> of(names.getBaseType());
      default -> Optional.empty();
    };
  }

  /** The buffer must be in this number's byte order. */
  long read(ByteBuffer bytes, int at) {
    return decoder.applyAsLong(
        switch (size) {
          case 1 -> bytes.get(at);
          case 2 -> bytes.getShort(at);
          case 4 -> bytes.getInt(at);
          default -> bytes.getLong(at);
        });
  }

  /**
   * Reads several, which lie {@code stride} bytes apart. The usual types have loops of their own.
   */
  void readAll(ByteBuffer bytes, int at, int stride, int count, long[] out) {
    if (decoder.equals(AS_IT_IS) && size == Long.BYTES) {
      for (int i = 0; i < count; i++) {
        out[i] = bytes.getLong(at + i * stride);
      }
    } else if (decoder.equals(AS_IT_IS) && size == Integer.BYTES) {
      for (int i = 0; i < count; i++) {
        out[i] = bytes.getInt(at + i * stride);
      }
    } else {
      for (int i = 0; i < count; i++) {
        out[i] = read(bytes, at + i * stride);
      }
    }
  }

  /** A narrow integer stays an {@link Integer}, since some codes write unsigned counts as such. */
  Number boxed(ByteBuffer bytes, int at) {
    long value = read(bytes, at);
    if (type == Type.FLOAT) {
      return Double.longBitsToDouble(value);
    } else if (type == Type.UNSIGNED && size == Long.BYTES) {
      return new BigInteger(Long.toUnsignedString(value));
    } else if (type == Type.NUMBER && size < Long.BYTES) {
      return (int) value;
    }
    return value;
  }

  private static boolean isIeee(FloatingPoint real, int bits, int precision, int bias) {
    return real.getSignLocation() == bits - 1
        && real.getMantissaLocation() == 0
        && real.getMantissaSize() == precision - 1
        && real.getExponentLocation() == precision - 1
        && real.getExponentSize() == bits - precision
        && real.getExponentBias() == bias;
  }

  private static LongUnaryOperator decoder(FixedPoint integer) {
    if (integer.getBitOffset() == 0
        && integer.getBitPrecision()
            == (integer.isSigned() ? integer.getSize() * Byte.SIZE : Long.SIZE)) {
      return AS_IT_IS;
    }
    int unused = Long.SIZE - integer.getBitPrecision();
    int above = unused - integer.getBitOffset();
    return integer.isSigned() ? bits -> bits << above >> unused : bits -> bits << above >>> unused;
  }

  private static LongUnaryOperator decoder(FloatingPoint real) {
    if (isIeee(real, Double.SIZE, Double.PRECISION, Double.MAX_EXPONENT)) {
      return AS_IT_IS;
    } else if (isIeee(real, Float.SIZE, Float.PRECISION, Float.MAX_EXPONENT)) {
      return bits -> Double.doubleToRawLongBits(Float.intBitsToFloat((int) bits));
    }
    int mantissaBits = real.getMantissaSize();
    long largestExponent = (1L << real.getExponentSize()) - 1;
    return bits -> {
      long mantissa = bits >>> real.getMantissaLocation() & (1L << mantissaBits) - 1;
      long exponent = bits >>> real.getExponentLocation() & largestExponent;
      double magnitude;
      if (exponent == largestExponent) {
        magnitude = mantissa == 0 ? Double.POSITIVE_INFINITY : Double.NaN;
      } else {
        long significand = exponent == 0 ? mantissa : mantissa | 1L << mantissaBits;
        int power = (int) Math.max(1, exponent) - real.getExponentBias() - mantissaBits;
        magnitude = Math.scalb((double) significand, power);
      }
      return Double.doubleToRawLongBits(magnitude) | bits >>> real.getSignLocation() << 63;
    };
  }
}

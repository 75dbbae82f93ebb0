package org.accrete.verification.reference;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;

/** One value, held the plain way. Only values of the same type can be compared. */
public sealed interface Value extends Comparable<Value> {
  /** A {@code number} or an {@code unsigned}. */
  record Whole(BigInteger value) implements Value {
    @Override
    public String toString() {
      return value.toString();
    }
  }

  /** A {@code float}. There is one zero, whatever sign it was given. */
  record Real(double value) implements Value {
    public Real {
      value = value == 0 ? 0 : value;
    }

    @Override
    public String toString() {
      return Double.toString(value);
    }
  }

  /** A {@code symbol}, one character for each byte, so that string order is byte order. */
  record Symbol(String bytes) implements Value {
    @Override
    public String toString() {
      return new String(bytes.getBytes(ISO_8859_1), UTF_8);
    }
  }

  static Value of(long number) {
    return new Whole(BigInteger.valueOf(number));
  }

  static Value of(String text) {
    return new Symbol(new String(text.getBytes(UTF_8), ISO_8859_1));
  }

  /** Reads the form in which the engine's columns hold a value. */
  static Value decode(Type type, long bits, SymbolDictionary symbols) {
    return switch (type) {
      case NUMBER -> of(bits);
      case UNSIGNED -> new Whole(new BigInteger(Long.toUnsignedString(bits)));
      case FLOAT -> new Real(Double.longBitsToDouble(bits));
      case SYMBOL -> new Symbol(new String(symbols.bytes(bits), ISO_8859_1));
    };
  }

  /** The inverse of {@link #decode}. */
  default long encode(SymbolDictionary symbols) {
    return switch (this) {
      case Whole(BigInteger value) -> value.longValue();
      case Real(double value) -> Double.doubleToRawLongBits(value);
      case Symbol(String bytes) -> symbols.intern(bytes.getBytes(ISO_8859_1));
    };
  }

  @Override
  default int compareTo(Value other) {
    return switch (this) {
      case Whole(BigInteger value) -> value.compareTo(((Whole) other).value());
      case Real(double value) -> Double.compare(value, ((Real) other).value());
      case Symbol(String bytes) -> bytes.compareTo(((Symbol) other).bytes());
    };
  }
}

package org.accrete.core.plan;

import java.lang.reflect.Field;

/**
 * Mends RE2/J 1.8's case folding, which goes from letter to letter until it is back at the first.
 * Where its own table has no entry it asks the JDK, whose newer Unicode has letters that never come
 * back: U+1C80 goes to U+0412, U+0432, U+0412 and so on. Compiling {@code (?i)} with one never
 * ends.
 *
 * <p>Those letters get entries that fold them to themselves. A test tries every code point.
 */
final class CaseFolding {
  /** Old Cyrillic forms of lower-case letters. */
  private static final char FIRST = 0x1C80;

  private static final char LAST = 0x1C88;

  private CaseFolding() {}

  static void mend() {
    try {
      Field field = Class.forName("com.google.re2j.UnicodeTables").getDeclaredField("CASE_ORBIT");
      field.setAccessible(true);
      char[] next = (char[]) field.get(null);
      for (char letter = FIRST; letter <= LAST; letter++) {
        next[letter] = letter;
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of RE2/J has no table of case folding to mend", e);
    }
  }
}

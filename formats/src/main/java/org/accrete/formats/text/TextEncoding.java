package org.accrete.formats.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.regex.Pattern;

/** What the first bytes of a text file say about the rest. */
enum TextEncoding {
  GZIP("\\x1F\\x8B"),
  UTF_8("\\xEF\\xBB\\xBF"),
  UTF_32("\\xFF\\xFE\\x00\\x00|\\x00\\x00\\xFE\\xFF"),
  UTF_16("\\xFF\\xFE|\\xFE\\xFF"),
  /** Two letters of UTF-16, or one of UTF-32, with no byte order mark. */
  UNMARKED_WIDE("([^\\x00]\\x00){2}|(\\x00[^\\x00]){2}|[^\\x00]\\x00{3}|\\x00{3}[^\\x00]"),
  BYTES("");

  static final int SIGNATURE_BYTES = 4;

  private final Pattern signature;

  TextEncoding(String signature) {
    this.signature = Pattern.compile(signature);
  }

  /** After a file's start, UTF-8's mark would become an unseen part of a symbol. */
  static boolean hasByteOrderMarkAt(byte[] text, int at) {
    return at + 2 < text.length
        && text[at] == (byte) 0xEF
        && text[at + 1] == (byte) 0xBB
        && text[at + 2] == (byte) 0xBF;
  }

  static TextEncoding of(byte[] start) {
    String text = new String(start, ISO_8859_1);
    return Arrays.stream(values())
        .filter(encoding -> encoding.signature.matcher(text).lookingAt())
        .findFirst()
        .orElseThrow();
  }
}

package org.accrete.formats.common;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.ZipException;
import org.accrete.core.rows.InputError;

/** Puts what went wrong with a file into a user's words. */
public final class FileErrors {
  public static final String COPY_AGAIN = "If it was copied or downloaded, do that again.";
  public static final String NAN_REMEDY =
      "Read the file with nan=\"skip\" to drop such rows, or with a number to take its place, as in"
          + " nan=\"-1\".";
  public static final String MAY_BE_ROUNDED = " is a float, and may have been rounded";
  public static final String ROUNDING_REMEDY =
      "Write ids as integers, with all their digits. If this is a quantity, declare its column"
          + " float.";

  public static final String MASK_REMEDY =
      "Name the mask in columns too, and test it in your rules.";

  private static final int LONGEST_EXCERPT = 60;

  private FileErrors() {}

  public static InputError unreadable(Path file, IOException cause) {
    String name = file.toString();
    return switch (cause) {
      case NoSuchFileException _ -> new InputError(name, "no such file", "Check its name.");
      case AccessDeniedException _ ->
          new InputError(name, "permission denied", "Make it readable, or copy it.");
      case EOFException _ -> new InputError(name, "the file is cut short", COPY_AGAIN);
      case ZipException _ ->
          new InputError(name, "its compression is damaged: " + cause.getMessage(), COPY_AGAIN);
      default ->
          new InputError(name, "cannot be read: " + cause.getMessage(), "Check it and its disk.");
    };
  }

  /** For a file that may well be sound. */
  public static InputError tooLargeForHeap(Path file, String place) {
    return new InputError(
        file.toString(),
        "the heap is too small for reading " + place,
        "Read it with more --memory. If it is not a backup, fewer columns or smaller pages or"
            + " chunks need less.");
  }

  /** For a mask that cannot be applied. To ignore it would take hidden values for data. */
  public static InputError unfitMask(Path file, String mask) {
    return new InputError(
        file.toString(),
        mask + " is named as a mask, but has no boolean for each value or row",
        MASK_REMEDY + " If it is no mask, rename it.");
  }

  public static InputError brokenLink(Path link) {
    return new InputError(
        link.toString(), "this is a link to nothing", "Mount its disk, or remove the link.");
  }

  /** A piece of a file, made short and safe enough to print. */
  public static String excerpt(String text) {
    String start =
        text.length() > LONGEST_EXCERPT ? text.substring(0, LONGEST_EXCERPT) + "..." : text;
    return start.replace("\t", "\\t").replaceAll("\\p{Cc}", "?");
  }
}

package org.accrete.core.env;

import java.nio.file.*;
import java.util.*;

/** Switches for one experiment, read from the file that a property names. */
public final class Tune {
  private static volatile Map<String, Double> values = Map.of();

  static {
    String file = System.getProperty("accrete.tune");
    if (file != null) {
      Thread.ofPlatform().daemon().start(() -> watch(Path.of(file)));
    }
  }

  private Tune() {}

  private static void watch(Path file) {
    while (true) {
      try {
        Map<String, Double> read = new HashMap<>();
        for (String pair : Files.readString(file).trim().split(" ")) {
          read.put(pair.split("=")[0], Double.parseDouble(pair.split("=")[1]));
        }
        values = read;
      } catch (Exception unreadable) {
        values = Map.of();
      }
      java.util.concurrent.locks.LockSupport.parkNanos(500_000_000L);
    }
  }

  public static double get(String name, double otherwise) {
    Double value = values.get(name);
    return value == null ? otherwise : value;
  }
}

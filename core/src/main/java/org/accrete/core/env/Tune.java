package org.accrete.core.env;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** Switches for comparing designs on a running cluster, read each second from a file. */
public final class Tune {
  public static volatile double share = 0.75;
  public static volatile long capMicros = -1;
  public static volatile boolean wavesFlush;
  public static volatile boolean together = true;
  public static volatile boolean rests;
  public static volatile boolean budget = true;
  public static volatile boolean creditRides = true;
  public static volatile boolean detours;
  public static volatile boolean relaysAll;

  static {
    String file = System.getenv("ACCRETE_TUNE");
    if (file != null) {
      Thread.ofPlatform().daemon().start(() -> follow(Path.of(file)));
    }
  }

  private Tune() {}

  private static void follow(Path file) {
    while (true) {
      try (Reader in = Files.newBufferedReader(file)) {
        Properties set = new Properties();
        set.load(in);
        share = Double.parseDouble(set.getProperty("share", "0.75"));
        capMicros = Long.parseLong(set.getProperty("cap", "-1")) * 1000;
        wavesFlush = set.getProperty("waves", "0").equals("1");
        together = set.getProperty("together", "1").equals("1");
        rests = set.getProperty("rests", "0").equals("1");
        budget = set.getProperty("budget", "1").equals("1");
        creditRides = set.getProperty("rides", "1").equals("1");
        detours = set.getProperty("detours", "0").equals("1");
        relaysAll = set.getProperty("all", "0").equals("1");
      } catch (IOException _) {
        // The last values stay.
      }
      java.util.concurrent.locks.LockSupport.parkNanos(1_000_000_000);
    }
  }
}

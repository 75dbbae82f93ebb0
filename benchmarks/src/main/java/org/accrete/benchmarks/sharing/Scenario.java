package org.accrete.benchmarks.sharing;

import java.io.IOException;
import java.util.Locale;

/** What {@code --scenarios} can ask for. */
public enum Scenario {
  HUBS,
  WASTE,
  LOOKUPS,
  CROWD,
  WIDE_ROWS;

  public void run(Laboratory laboratory) throws IOException, InterruptedException {
    switch (this) {
      case HUBS -> new Hubs(laboratory).run();
      case WASTE -> new Waste(laboratory).run();
      case LOOKUPS -> new Lookups(laboratory).run();
      case CROWD -> new Crowd(laboratory).run();
      case WIDE_ROWS -> new WideRows(laboratory).run();
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

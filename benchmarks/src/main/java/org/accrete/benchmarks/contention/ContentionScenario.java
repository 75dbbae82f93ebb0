package org.accrete.benchmarks.contention;

import java.io.IOException;
import java.util.Locale;

/** What {@code --scenarios} can ask for. */
public enum ContentionScenario {
  HUBS,
  WASTE,
  LOOKUPS,
  GALAXIES,
  CROWD,
  WIDE_ROWS,
  REFRESH,
  CRASHES,
  SICK,
  NOISY,
  NO_FAULT;

  public void run(ScenarioContext context) throws IOException, InterruptedException {
    switch (this) {
      case HUBS -> new HotKeyScenario(context).run();
      case WASTE -> new WastedJoinsScenario(context).run();
      case LOOKUPS -> new TreeLookupScenario(context).run();
      case GALAXIES -> new GalaxyScenario(context).run();
      case CROWD -> new ConcurrentAnalystsScenario(context).run();
      case REFRESH -> new RefreshScenario(context).run();
      case CRASHES -> new CrashScenario(context).run();
      case SICK -> new SickNodeScenario(context).run();
      case NOISY -> new NoisyScenario(context).run();
      case NO_FAULT -> new FaultFreeScenario(context).run();
      case WIDE_ROWS -> new WideRowsScenario(context).run();
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

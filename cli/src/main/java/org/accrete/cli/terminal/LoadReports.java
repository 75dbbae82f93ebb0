package org.accrete.cli.terminal;

import java.util.List;
import java.util.Objects;
import org.accrete.client.api.LoadInfo;

/** Loads as text for people. */
public final class LoadReports {
  private LoadReports() {}

  public static String list(List<LoadInfo> loads) {
    TextTable grid =
        new TextTable()
            .row(
                "ID", "PHASE", "DONE", "ROWS", "TIME", "RECOVERIES", "OWNER", "DATA SET", "REASON");
    for (LoadInfo load : loads) {
      grid.row(
          load.id(),
          TextReports.word(load.phase()),
          load.progress() == null ? "-" : percent(load.progress()),
          Units.count(load.rows()),
          Units.seconds(load.seconds()),
          load.recoveries().size(),
          load.owner(),
          load.dataset(),
          Objects.requireNonNullElse(load.reason(), ""));
    }
    return grid.toString();
  }

  /** How it is doing, and what it has lived through. */
  public static String load(LoadInfo load) {
    StringBuilder text =
        new StringBuilder(
            "Load %s of %s is %s%s after %s: %s rows, %s.\n"
                .formatted(
                    load.id(),
                    load.dataset(),
                    TextReports.word(load.phase()),
                    load.progress() == null ? "" : " (" + percent(load.progress()) + ")",
                    Units.seconds(load.seconds()),
                    Units.count(load.rows()),
                    TextReports.cost(load.cpuSeconds(), load.diskBytes(), load.networkBytes())));
    for (LoadInfo.Recovery recovery : load.recoveries()) {
      text.append(
          "  At %s, %s.\n".formatted(Units.seconds(recovery.atSeconds()), recovery.cause()));
    }
    if (load.remadeBlocks() > 0) {
      text.append("  Made again: %s.\n".formatted(Units.plural(load.remadeBlocks(), "block")));
    }
    if (load.reason() != null) {
      text.append("  Held up: %s.\n".formatted(load.reason()));
    }
    return text.toString();
  }

  private static String percent(double fraction) {
    return (int) (100 * fraction) + "%";
  }
}

package org.accrete.control.health;

import java.util.Locale;
import org.accrete.control.api.Sickness;
import org.accrete.control.api.Sickness.Resource;
import org.accrete.control.message.HealthMessage.TestResult;
import org.accrete.core.env.NodeId;

/** What the rates of speed tests mean. */
final class Speeds {
  private Speeds() {}

  /** A resource that is this fast is healthy, however fast the other nodes' are. */
  static double healthyRate(Resource resource) {
    return switch (resource) {
      case PROCESSOR -> 0.5;
      case DISK -> 20e6;
      case LINK -> 200e6;
    };
  }

  static double perSecond(long bytes, long nanos) {
    return 1e9 * bytes / Math.max(1, nanos);
  }

  /** Says to the operator how a node's result compares with the others' rate. */
  static String describe(Resource resource, TestResult result, double others) {
    long stalledSeconds = Math.round(result.stalledNanos() / 1e9);
    return switch (resource) {
      case PROCESSOR ->
          stalledSeconds > 0
              ? Sickness.KEEPS_PAUSING
              : "its processors run at %d%% of the others' speed"
                  .formatted(Math.round(100 * result.rate() / others));
      case DISK ->
          stalledSeconds > 0
              ? Sickness.UNANSWERED + " for " + stalledSeconds + " s"
              : compare("its disk moves", result.rate(), others);
      case LINK -> compare("its link carries", result.rate(), others);
    };
  }

  static String describeLinkTo(NodeId partner, TestResult result, double others) {
    return compare("its link to " + partner + " carries", result.rate(), others);
  }

  private static String compare(String subject, double rate, double others) {
    return String.format(
        Locale.ROOT, "%s %.1f MB/s, against the others' %.0f", subject, rate / 1e6, others / 1e6);
  }
}

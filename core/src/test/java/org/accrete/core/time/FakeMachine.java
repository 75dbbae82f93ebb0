package org.accrete.core.time;

import java.util.List;
import java.util.OptionalLong;
import org.accrete.core.usage.ResourceUsage;

/** A node of two workers on two processors, whose system reports what a test tells it to. */
final class FakeMachine {
  static final long MILLI = 1_000_000;

  /** In processors. Whatever is not used or idle went to others. */
  record Load(double wanted, double computing, double sending, double ioWait, double idle) {
    static final Load IDLE = new Load(0, 0, 0, 0, 2);

    static Load computing(double processors) {
      return new Load(processors, processors, 0, 0, 2 - processors);
    }
  }

  long nanos = -5_000 * MILLI;
  long sentBytes;
  int processors = 2;
  private long wanted;
  private long computing;
  private long sending;
  private long ioWait;
  private long idle;

  final TimeMeter meter =
      new TimeMeter(
          2,
          () -> nanos,
          () ->
              new ProcessorUse(
                  processors,
                  computing + sending,
                  computing,
                  sending,
                  0,
                  wanted,
                  ioWait,
                  ioWait,
                  OptionalLong.of(idle)),
          () -> new ResourceUsage(sentBytes, 0, 0));

  final TimeHistory history;

  FakeMachine(int mostReadings) {
    history = new TimeHistory(meter, mostReadings);
  }

  FakeMachine() {
    this(1000);
  }

  FakeMachine run(long millis, Load load, Long... work) {
    long step = 50 * MILLI;
    for (long done = 0; done < millis * MILLI; done += step) {
      history.step(List.of(work), nanos);
      nanos += step;
      wanted += (long) (step * load.wanted);
      computing += (long) (step * load.computing);
      sending += (long) (step * load.sending);
      ioWait += (long) (step * load.ioWait);
      idle += (long) (step * load.idle);
    }
    return this;
  }

  List<NodeTime> during(WorkPhases work) {
    return history.during(work, nanos);
  }

  /** Its shares in an interval that began so long ago. */
  Shares shares(long ageMillis, long millis) {
    Phase phase = new Phase("", 0, millis);
    return Shares.of(during(WorkPhases.of(ageMillis, List.of(phase))).getFirst(), phase, millis);
  }
}

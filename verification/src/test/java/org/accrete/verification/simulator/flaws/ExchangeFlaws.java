package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.Catcher.test;
import static org.accrete.verification.simulator.flaws.Catcher.transcript;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;

/** Flaws in the exchange. */
final class ExchangeFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "COMBINER_OUTLIVES_ITS_EPOCH",
              drill("SECOND_CRASH"),
              edit(
                  "ChannelSender",
                  "private int generation;",
                  "private int generation; static final java.util.Map<Memory,"
                      + " java.util.Map<Integer, SenderCombiner>> KEPT ="
                      + " java.util.Collections.synchronizedMap(new java.util.WeakHashMap<>());"),
              edit(
                  "ChannelSender",
                  "new SenderCombiner(channel, symbols, limits, memory)",
                  "KEPT.computeIfAbsent(memory, _ -> new"
                      + " java.util.HashMap<>()).computeIfAbsent(number, _ -> new"
                      + " SenderCombiner(channel, symbols, limits, new"
                      + " org.accrete.core.memory.NativeMemory()))"),
              edit("ChannelSender", "combiner.close();", "")),
          new Flaw(
              "NARROWED_ROWS_REMEMBERED_AS_SENT",
              drill("NARROWED_JOIN_WITH_LATER_FACTS"),
              edit(
                  "ChannelSender",
                  "send(wantedRows, kept, rowsGeneration, combinable, from);",
                  "send(wantedRows, kept, rowsGeneration, combinable, from);"
                      + " if (combiner != null) { combiner.filter(columns, count); }")),
          new Flaw(
              "OLDER_ROWS_ARE_COMBINED",
              test("OutboxTest", "anOlderRowIsSentAlthoughItsNewerTwinHasBeen"),
              edit("Outbox", "combinable = cause >= generation", "combinable = true")),
          new Flaw(
              "REPLAY_GOES_TO_EVERY_PARTITION",
              transcript("crash-narrows-what-is-sent-again"),
              edit("Outbox", "onlyForRestored && isLastHop", "false")),
          new Flaw(
              "LAST_EXCHANGE_GOES_TO_EVERY_PARTITION",
              transcript("crash-narrows-the-last-exchange"),
              edit(
                  "Outbox",
                  "channels.get(channel).isLastHop()",
                  "channels.get(channel).level() == 0")));

  private ExchangeFlaws() {}
}

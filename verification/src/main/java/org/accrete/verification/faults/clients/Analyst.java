package org.accrete.verification.faults.clients;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.accrete.cluster.api.Output;
import org.accrete.cluster.api.QueryStatus;
import org.accrete.workloads.direct.Answer;

/** Does one errand after another, and in the end reads back all that it was told is safe. */
final class Analyst {
  private static final int RESULTS_KEPT = 4;

  private final Desk desk;
  private final long mostRows;
  private final Ledger ledger;

  /** The first is kept for the whole run, so that it lives through every fault. */
  private final List<Question> studies = new ArrayList<>();

  private final List<Inquiry> results = new ArrayList<>();

  Analyst(Desk desk, long mostRows) {
    this.desk = desk;
    this.mostRows = mostRows;
    this.ledger = new Ledger(desk);
  }

  void work(AtomicBoolean closing) throws IOException, InterruptedException {
    ledger.append();
    while (!closing.get()) {
      switch (desk.dice.below(13)) {
        case 0, 1, 2 -> study();
        case 3, 4, 5, 6, 7 -> puzzle();
        case 8, 9 -> ledger.append();
        case 10 -> audit();
        case 11 -> Inquiry.submit(desk, Question.runaway(), null).ifPresent(Analyst::seeOut);
        default -> ask(Question.endless());
      }
    }
    results.forEach(Inquiry::conclude);
    for (Question question :
        Stream.concat(ledger.audit().stream(), studies.stream().limit(1)).toList()) {
      Inquiry.submit(desk, question, null).ifPresent(Inquiry::conclude);
    }
  }

  private void study() throws IOException, InterruptedException {
    if (studies.size() == 2 && desk.dice.chance(0.4)) {
      askAndDrop(studies.removeLast());
      return;
    }
    if (studies.size() < 2) {
      Study.draw(desk.dice, mostRows).load(desk).ifPresent(studies::add);
    }
    if (studies.isEmpty()) {
      return;
    }
    if (desk.dice.chance(0.2)) {
      saveAndReadBack(desk.dice.pick(studies));
    } else {
      ask(desk.dice.pick(studies));
    }
  }

  private void puzzle() throws InterruptedException {
    Optional<Question> question = Puzzle.load(desk);
    if (question.isPresent()) {
      askAndDrop(question.get());
    }
  }

  private void audit() throws InterruptedException {
    Optional<Question> question = ledger.audit();
    if (question.isPresent()) {
      desk.meddle("DELETE", "datasets/" + question.get().dataset());
      ask(question.get());
    }
  }

  private static void seeOut(Inquiry inquiry) {
    inquiry.conclude();
    inquiry.forget();
  }

  private void ask(Question question) throws InterruptedException {
    follow(Inquiry.submit(desk, question, null));
  }

  /** A query that is already using a data set goes on when it is dropped. */
  private void askAndDrop(Question question) throws InterruptedException {
    Optional<Inquiry> inquiry = Inquiry.submit(desk, question, null);
    Optional.ofNullable(question.dataset()).ifPresent(desk::dropDataset);
    follow(inquiry);
  }

  private void saveAndReadBack(Question question) throws InterruptedException {
    String saved = desk.name("saved");
    Optional<QueryStatus> complete = follow(Inquiry.submit(desk, question, saved));
    if (complete.isEmpty()) {
      return;
    }
    for (Map.Entry<String, Answer> output : question.expected().outputs().entrySet()) {
      Output shown = complete.get().outputs().get(output.getKey());
      if (shown != null) {
        ask(Question.copy(saved, output.getKey(), shown.columns().size(), output.getValue()));
      }
    }
    desk.dropDataset(saved);
  }

  private Optional<QueryStatus> follow(Optional<Inquiry> submitted) throws InterruptedException {
    if (submitted.isEmpty()) {
      return Optional.empty();
    }
    Inquiry inquiry = submitted.get();
    if (inquiry.question().dataset() == null || desk.dice.chance(0.5)) {
      inquiry.pester();
    }
    if (desk.dice.chance(0.12)) {
      inquiry.cancel();
    }
    Optional<QueryStatus> complete = inquiry.conclude();
    results.add(inquiry);
    if (results.size() > RESULTS_KEPT) {
      Inquiry old = results.remove(desk.dice.below(results.size()));
      old.conclude();
      old.forget();
    }
    return complete;
  }
}

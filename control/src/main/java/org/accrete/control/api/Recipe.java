package org.accrete.control.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.accrete.core.wire.Tag;

/**
 * How the relations of one save were made.
 *
 * @param version that of the save, which each of its relations has as {@code created}
 * @param request with the program and its facts
 * @param inputs the stored relations on which the outputs depend: those that were read, and some
 *     that those were made from. Each is older than the save.
 * @param outputs the relations that were saved
 * @param superseded what the query read, but the save itself replaced or made stale. Their own
 *     inputs stand for them in {@code inputs}. If there are any, the query cannot simply be run
 *     again.
 * @param pastChanges by data set, a change that had made it stale before one of its inputs was
 *     dropped
 * @param formerDataset the name that its data set had then, if it has been restored under another
 * @param lookups what else the outputs depend on: the relations that the query looked for in vain,
 *     and the columns of those that it did not declare
 * @param hasLookups false if it was stored in format 6 or earlier, and they have yet to be worked
 *     out
 */
public record Recipe(
    @Tag(1) long version,
    @Tag(2) QueryRequest request,
    @Tag(3) List<Input> inputs,
    @Tag(4) List<String> outputs,
    @Tag(5) List<Input> superseded,
    @Tag(6) Map<String, String> pastChanges,
    @Tag(7) String formerDataset,
    @Tag(8) List<Lookup> lookups,
    @Tag(9) boolean hasLookups) {
  /** Stands in place of a data set's name for a change that contradicts nothing. */
  public static final String NOWHERE = "";

  /** The {@link #doubt} that running the stored text again would not remove. It is stored. */
  public static final String FAULTY_TEXT = "a fault in the text of its program has been fixed";

  /** The recipe of a save that is being made. */
  public Recipe(
      long version,
      QueryRequest request,
      List<Input> inputs,
      List<String> outputs,
      List<Input> superseded) {
    this(version, request, inputs, outputs, superseded, Map.of(), "", List.of(), true);
  }

  /** The same, with these past changes in place of its own. A {@link #doubt} stays. */
  public Recipe remembering(Map<String, String> known) {
    Map<String, String> changes = new TreeMap<>(known);
    doubt().ifPresent(reason -> changes.put(NOWHERE, reason));
    return new Recipe(
        version, request, inputs, outputs, superseded, changes, formerDataset, lookups, hasLookups);
  }

  /** The same, with a reason for which its outputs may have been wrong from the start. */
  public Recipe doubted(String reason) {
    Map<String, String> changes = new TreeMap<>(pastChanges);
    changes.put(NOWHERE, reason);
    return remembering(changes);
  }

  public Optional<String> doubt() {
    return Optional.ofNullable(pastChanges.get(NOWHERE));
  }

  public boolean hasFaultyText() {
    return doubt().filter(FAULTY_TEXT::equals).isPresent();
  }

  public Recipe withProgram(String text) {
    QueryRequest other = request.withProgram(text);
    return new Recipe(
        version,
        other,
        inputs,
        outputs,
        superseded,
        pastChanges,
        formerDataset,
        lookups,
        hasLookups);
  }

  /** The columns of a superseded input no longer matter. */
  public Recipe withLookups(List<Lookup> all) {
    Set<Input> gone = superseded.stream().map(Input::place).collect(Collectors.toSet());
    List<Lookup> kept =
        all.stream().filter(each -> !gone.contains(each.place())).distinct().toList();
    return new Recipe(
        version, request, inputs, outputs, superseded, pastChanges, formerDataset, kept, true);
  }

  /**
   * A stored relation that a query looked for.
   *
   * @param columns the names that the program took from it, if it was found
   */
  public record Lookup(
      @Tag(1) String dataset,
      @Tag(2) String relation,
      @Tag(3) boolean wasFound,
      @Tag(4) List<String> columns) {
    public static Lookup of(String dataset, String relation, Optional<List<String>> columns) {
      return new Lookup(dataset, relation, columns.isPresent(), columns.orElse(List.of()));
    }

    public Lookup in(String other) {
      return new Lookup(other, relation, wasFound, columns);
    }

    public Input place() {
      return new Input(dataset, relation, Input.UNKNOWN);
    }
  }

  /** A stored relation, at the version that a query read. */
  public record Input(@Tag(1) String dataset, @Tag(2) String relation, @Tag(3) long version) {
    /** For a version that this cluster has no number for. It is older than any. */
    public static final long UNKNOWN = -1;

    /** The same relation, at no version. */
    public Input place() {
      return new Input(dataset, relation, UNKNOWN);
    }
  }
}

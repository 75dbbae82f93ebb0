package org.accrete.control.state;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.context.Saving;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryInputs;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Recipe;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.wire.Tag;

/**
 * A query as it was accepted. It has either {@link SealedWork} or an {@link QueryOutcome}.
 *
 * @param wallMillis the date, to show to users
 * @param stored by relation, the data set's tables at that moment
 * @param outputs the relations with an {@code .output} directive
 * @param notes on the stale relations that it reads, and the gaps in its snapshots
 * @param inputs the stored relations on which its answer depends
 * @param unbound see {@link QueryInputs}
 */
@Tag(12)
public record SubmissionEntry(
    @Tag(1) long query,
    @Tag(2) Caller caller,
    @Tag(3) QueryRequest request,
    @Tag(4) long atMillis,
    @Tag(5) long wallMillis,
    @Tag(6) Map<String, List<Long>> stored,
    @Tag(7) List<RelationSchema> outputs,
    @Tag(8) SaveTarget target,
    @Tag(9) List<String> notes,
    @Tag(10) List<Recipe.Input> inputs,
    @Tag(11) List<String> unbound)
    implements CatalogueEntry {

  /** Whether the leader runs it to cluster stored rows. Its id is negative, and no user sees it. */
  public boolean isClustering() {
    return !request.clusterKeys().isEmpty();
  }

  /** What the planner must know, if the query saves its outputs. */
  public Optional<Saving> saving() {
    return request
        .saveAs()
        .map(_ ->
            new Saving(
                outputs.stream().map(RelationSchema::relation).toList(),
                target.refreshed().map(Baseline::inputs)));
  }

  /** The name of its {@link RequestReceipt}. */
  public String receipt() {
    return RequestReceipt.name("submit", caller, request.requestId());
  }

  public List<Long> storedTables() {
    return stored.values().stream().flatMap(List::stream).toList();
  }

  /** Without what only a running query needs, and without its text if another entry has that. */
  public SubmissionEntry ended(boolean sharesProgram) {
    return new SubmissionEntry(
        query,
        caller,
        (sharesProgram ? request.withProgram("") : request).withoutFacts(),
        atMillis,
        wallMillis,
        Map.of(),
        outputs,
        SaveTarget.NONE,
        notes,
        inputs,
        unbound);
  }

  public SubmissionEntry withInputs(List<Recipe.Input> read) {
    return new SubmissionEntry(
        query,
        caller,
        request,
        atMillis,
        wallMillis,
        stored,
        outputs,
        target,
        notes,
        read,
        unbound);
  }

  public SubmissionEntry withTarget(SaveTarget next) {
    return new SubmissionEntry(
        query,
        caller,
        request,
        atMillis,
        wallMillis,
        stored,
        outputs,
        next,
        notes,
        inputs,
        unbound);
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.SUBMISSION, query);
  }
}

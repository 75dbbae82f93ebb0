package org.accrete.control.leader;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.control.data.CatalogueGc;
import org.accrete.control.data.UnfoundData;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.query.AnswerWriter;
import org.accrete.control.state.ArchivedQueries;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CatalogueEdits;
import org.accrete.control.state.IrreplaceableTable;
import org.accrete.control.state.QueryOutcome;
import org.accrete.core.table.AnswerFile;
import org.accrete.core.table.Part;
import org.accrete.core.wire.StoredCodec;

/**
 * After a recovery, finds the small answers that were archived after the log's end, and whose first
 * files were then freed. Of an archive it takes only the queries whose files are still sought. One
 * that has run again since the recovery has an answer of its own.
 */
final class ArchiveSalvage {
  private record Candidate(AnswerFile.Slice records, List<Long> queries) {}

  private final WorkingState workingState;
  private final Catalogue state;
  private final UnfoundData unfound;
  private final CatalogueGc catalogueGc;

  /** Only those that have a query of the catalogue. */
  private final List<Candidate> candidates = new ArrayList<>();

  ArchiveSalvage(WorkingState workingState, UnfoundData unfound, CatalogueGc catalogueGc) {
    this.workingState = workingState;
    this.unfound = unfound;
    this.catalogueGc = catalogueGc;
    state = workingState.state();
  }

  void consider(Part file, byte[] bytes) {
    AnswerFile.Extent records = ArchivedQueries.recordsIn(bytes);
    List<Long> queries =
        StoredCodec.decode(CatalogueEdits.class, records.within(bytes)).puts().stream()
            .filter(QueryOutcome.class::isInstance)
            .map(QueryOutcome.class::cast)
            .filter(this::isInCatalogue)
            .map(QueryOutcome::query)
            .sorted()
            .toList();
    if (!queries.isEmpty()) {
      candidates.add(new Candidate(new AnswerFile.Slice(file, records), queries));
    }
  }

  /** A query that has run again since some recovery ended at another time. */
  private boolean isInCatalogue(QueryOutcome archived) {
    return state
        .find(QueryOutcome.class, archived.query())
        .filter(own -> own.atMillis() == archived.atMillis())
        .isPresent();
  }

  void step() {
    Set<Long> lost = unfound.lost();
    for (Candidate candidate : List.copyOf(candidates)) {
      List<QueryOutcome> outcomes =
          candidate.queries.stream()
              .flatMap(query -> state.find(QueryOutcome.class, query).stream())
              .filter(outcome -> !unfound.among(tablesOf(outcome)).isEmpty())
              .toList();
      if (outcomes.stream().flatMap(ArchiveSalvage::tablesOf).anyMatch(lost::contains)) {
        candidates.remove(candidate);
        adopt(candidate.records, outcomes);
      }
    }
  }

  private static Stream<Long> tablesOf(QueryOutcome outcome) {
    return outcome.slices().map(slice -> slice.part().table());
  }

  private void adopt(AnswerFile.Slice records, List<QueryOutcome> outcomes) {
    AnswerWriter.list(workingState, records.part());
    workingState.put(new IrreplaceableTable(records.part().table()));
    workingState.put(ArchivedQueries.of(state, outcomes, records));
    outcomes.forEach(catalogueGc::forget);
    workingState.put(state.epoch().nextReportVersion());
    workingState.logAfterCommit(
        outcomes.size()
            + " answers were archived after the recovered log's end, and were taken from there");
  }
}

package org.accrete.client.api;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.accrete.core.rows.RowOrigin;
import org.accrete.core.simulation.SimulationRecord;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /api/v1/datasets/NAME}: loaded or saved relations under one name.
 *
 * @param version what a drop or a replacement must name. It is never used again.
 * @param indexes how many tables are kept for queries over it
 * @param simulation where its snapshots came from, if that is known
 * @param tags oldest first
 * @param load only in the answer to a load's commit, as are the counts of what it has cost so far
 */
public record DatasetInfo(
    String name,
    String owner,
    String version,
    List<Stored> relations,
    int indexes,
    long indexBytes,
    @Nullable SimulationRecord simulation,
    List<Tag> tags,
    @JsonInclude(NON_NULL) @Nullable String load,
    @JsonInclude(NON_NULL) @Nullable Long networkBytes,
    @JsonInclude(NON_NULL) @Nullable Long diskBytes,
    @JsonInclude(NON_NULL) @Nullable Double cpuSeconds) {

  /**
   * One relation of a data set.
   *
   * @param rows the distinct ones if {@code exact}; in a large relation, at most so many are
   *     distinct
   * @param loadedRows with a repeated row counted each time
   * @param bytes of one copy
   * @param created the data set's version at which it was loaded, saved or replaced. Since then it
   *     has only gained rows.
   * @param version the data set's version at which its rows last changed
   * @param saved whether a query made it, and its {@link RecipeInfo} is known
   * @param stale whether something that it was made from has changed since
   * @param lost whether a part of it is on no node that is up
   * @param clusteredBy the columns by which it is its own index; none until it has been converted
   * @param segments how many tables hold it. An append adds one, and compaction merges them.
   */
  public record Stored(
      String name,
      List<Schema.Column> columns,
      long rows,
      boolean exact,
      long loadedRows,
      long bytes,
      String created,
      String version,
      boolean saved,
      boolean stale,
      @Nullable String staleReason,
      List<String> clusteredBy,
      int segments,
      boolean lost,
      RowOrigin origin) {}

  /**
   * {@code GET /api/v1/datasets/NAME/relations/RELATION}: some rows, and the relation as it was
   * when they were read.
   *
   * @param version a request that names it is refused once the relation has changed
   * @param loadedRows how many rows all the pages hold, with a repeated row counted each time
   */
  public record Page(
      boolean complete,
      String version,
      long loadedRows,
      List<Schema.Column> columns,
      List<List<String>> rows) {}

  /**
   * A version that is kept, and is read as {@code DATASET@NAME}.
   *
   * @param taggedAt in ISO 8601
   * @param extraBytes one copy of what it holds and the data set no longer does
   */
  public record Tag(String name, String version, String taggedAt, long extraBytes) {}

  /** {@code GET /api/v1/datasets}. */
  public record Listing(List<DatasetInfo> datasets) {}
}

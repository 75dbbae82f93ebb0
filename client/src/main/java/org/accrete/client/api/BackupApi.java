package org.accrete.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import org.accrete.core.simulation.SimulationRecord;
import org.jspecify.annotations.Nullable;

/**
 * Backups of a data set, as Parquet files in a folder that all nodes share.
 *
 * <p>A client begins one, has any nodes run its tasks in parallel, and commits. Each task writes
 * one file, and may be repeated. The commit writes the manifest, without which nothing is restored.
 */
public final class BackupApi {
  private BackupApi() {}

  /** One attempt to fill a folder. The client chooses the request id, and keeps it throughout. */
  public record Target(String requestId, String folder) {}

  /** {@code POST /api/v1/backups}. */
  public record Begin(Target target, String dataset) {}

  /** The data set as it was when the backup began, cut into one task for each file. */
  public record Plan(List<Relation> relations, List<String> tasks) {}

  /** {@code POST /api/v1/backups/tasks}, which is answered with a {@link DataFile}. */
  public record Task(Target target, String task) {}

  /** {@code POST /api/v1/backups/commit}, with the plan's relations and every task's file. */
  public record Commit(
      Target target, String dataset, List<Relation> relations, List<DataFile> files) {}

  /**
   * A relation, and how many rows its files hold. A row that was loaded twice counts twice.
   *
   * @param recipe absent unless a query saved it
   */
  public record Relation(
      Schema schema,
      long rows,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RecipeFile recipe) {
    public Relation(Schema schema, long rows) {
      this(schema, rows, null);
    }
  }

  /**
   * The file {@code recipe-VERSION.json}, which holds a {@link RecipeInfo}. The commit writes it.
   *
   * @param outdatedInputs the data set's own relations that had changed since the recipe read them
   */
  public record RecipeFile(long version, int bytes, long crc32, List<String> outdatedInputs) {
    public String fileName() {
      return "recipe-" + version + ".json";
    }
  }

  /**
   * A tag, whose relations a backup has as {@code RELATION@TAG}. Tags are listed oldest first.
   *
   * @param continued those of its relations whose rows the next tag has too, or the data set if
   *     there is no next. The backup has those rows only once.
   * @param stale by relation, why it was stale
   * @param unreadable those of the stale relations that no query could read
   */
  public record Tag(
      String name,
      long taggedAtMillis,
      List<String> relations,
      List<String> continued,
      @Nullable SimulationRecord simulation,
      Map<String, String> stale,
      List<String> unreadable) {}

  /** One file of a backup, and the digest of its rows. */
  public record DataFile(String relation, String name, long rows, long bytes, String digest) {}

  /**
   * The answer to a commit, and the contents of {@code backup.json}. Older ones have no analyst and
   * no checksum.
   *
   * @param crc32 of the file's bytes before this field
   */
  public record Manifest(
      int formatVersion,
      String requestId,
      @Nullable String analyst,
      String dataset,
      List<Relation> relations,
      @Nullable Long crc32,
      List<DataFile> files) {
    public Manifest(
        int formatVersion,
        String requestId,
        @Nullable String analyst,
        String dataset,
        List<Relation> relations,
        List<DataFile> files) {
      this(formatVersion, requestId, analyst, dataset, relations, null, files);
    }

    public Manifest with(long checksum) {
      return new Manifest(formatVersion, requestId, analyst, dataset, relations, checksum, files);
    }
  }

  /** {@code POST /api/v1/sources/backup}, which is answered with a {@link LoadApi.Source}. */
  public record Restore(String folder) {}
}

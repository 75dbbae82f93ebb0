package org.accrete.cli.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.ParallelJobs;
import org.accrete.client.ProgressListener;
import org.accrete.client.ResultReader;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.Schema;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.IoDirective;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.OutputFiles;
import org.accrete.formats.RowWriter;
import org.accrete.formats.common.RowEncoder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options that say where a program's {@code .output} relations go, and the writing of them. No
 * file takes its name until every relation has arrived whole.
 */
public final class OutputOptions {
  private static final Path STANDARD_OUTPUT = Path.of("-");

  private static final Pattern DATA_FILE =
      Pattern.compile("[^/]*\\.(csv|tsv|facts|parquet)(\\.gz)?");

  private enum Format {
    TEXT,
    /** Another name for {@link #TEXT}. */
    TSV,
    CSV,
    PARQUET
  }

  /** What is being written. */
  public enum Content {
    /** The answer to the user's own program, whose directives may name any file. */
    OWN_ANSWER,
    /** The answer to a program that someone else may have written, so kept inside the folder. */
    ANSWER,
    /** Also kept inside the folder, with {@code .partial} in each name. */
    SNAPSHOT
  }

  @Option(
      names = {"-D", "--output-dir"},
      paramLabel = "OUT",
      description = "The folder for the results, or - to print them.")
  private @Nullable Path folder;

  @Option(
      names = "--format",
      paramLabel = "text|csv|parquet",
      description =
          "Default: text, with tabs between values. csv has commas, and quotes where needed.")
  private Format format = Format.TEXT;

  @Option(names = "--headers", description = "Start text and csv with the columns' names.")
  private boolean headers;

  private boolean inWorkingFolder;

  public boolean wanted() {
    return folder != null;
  }

  public boolean printed() {
    return STANDARD_OUTPUT.equals(folder);
  }

  /** Makes the folder now, so that a bad one is found out before the work and not after it. */
  public void prepare(Terminal terminal) throws IOException {
    if (printed() && (terminal.json() || format == Format.PARQUET)) {
      throw CommandFailure.badInput(
          "-D - prints rows as text, so it cannot go with --json or Parquet.");
    }
    if (folder != null && !printed()) {
      Files.createDirectories(folder);
    }
  }

  /** Writes to the working folder unless told otherwise, as Soufflé does. */
  public void defaultToWorkingFolder() {
    inWorkingFolder |= folder == null;
    folder = folder();
  }

  /** Writes each output, given ways to get its rows and its file's metadata. */
  public void write(
      Map<String, OutputInfo> outputs,
      Content content,
      Function<String, ResultReader> rows,
      Function<String, Map<String, String>> metadata,
      Terminal terminal)
      throws IOException {
    Map<Path, RowWriter> drafts = new ConcurrentSkipListMap<>();
    // Ctrl-C runs no finally block.
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> drafts.values().forEach(RowWriter::discard)));
    try {
      for (Map.Entry<String, OutputInfo> output : outputs.entrySet()) {
        RelationSchema schema =
            new Schema(output.getKey(), output.getValue().columns()).toRelationSchema();
        for (IoDirective directive : output.getValue().directives()) {
          ResultReader reader = rows.apply(output.getKey());
          if (printed()
              || ("stdout".equals(directive.parameters().get("IO")) && !terminal.json())) {
            print(schema, directive, reader, outputs.size() > 1 || !printed(), terminal);
            continue;
          }
          Path file = file(name(output.getKey(), directive, content, terminal), content);
          if (Files.exists(file, NOFOLLOW_LINKS) && !Files.isRegularFile(file, NOFOLLOW_LINKS)) {
            throw CommandFailure.badInput(
                file
                    + ": this is not an ordinary file, and an output would replace it.\n"
                    + "  Give another name, or print the rows with -D -.");
          }
          Path parent = Files.createDirectories(file.toAbsolutePath().getParent());
          Path real = parent.toRealPath().resolve(file.getFileName());
          if (drafts.containsKey(real)) {
            throw CommandFailure.badInput(
                file + ": two outputs have this name. Give each its own filename.");
          }
          RowWriter draft =
              OutputFiles.create(
                  file, schema, options(directive), () -> metadata.apply(output.getKey()));
          drafts.put(real, draft);
          reader.read(
              block -> write(draft::write, block), terminal.progressListener("Writing " + file));
        }
      }
      RowWriter.commitAll(drafts.values());
    } finally {
      for (RowWriter draft : drafts.values()) {
        draft.close();
      }
    }
  }

  /** Something that takes rows. */
  private interface Sink {
    void write(RowBlock block) throws IOException;
  }

  /** For callbacks that may not throw IOException. */
  private static void write(Sink sink, RowBlock block) {
    try {
      sink.write(block);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Writes a whole source in parallel, in the format that the file's name implies, and says how
   * many rows that was.
   */
  public static long write(RowSource source, Path file, ProgressListener progress)
      throws IOException {
    AtomicLong written = new AtomicLong();
    try (RowWriter writer = OutputFiles.create(file, source.schema(), Map.of())) {
      ParallelJobs.forEach(
          source.splits(),
          ParallelJobs.threads(),
          split ->
              source.read(
                  split,
                  block -> {
                    write(writer::write, block);
                    progress.update(
                        written.addAndGet(block.rows()), (double) split / source.splits());
                  }));
      writer.commit();
    }
    return written.get();
  }

  /** The frame is Soufflé's. A lone relation goes without it, so that it can be piped. */
  private void print(
      RelationSchema schema,
      IoDirective directive,
      ResultReader reader,
      boolean framed,
      Terminal terminal)
      throws IOException {
    String rule = "===============";
    terminal.eraseProgress();
    if (framed) {
      String columns = String.join("\t", schema.columns());
      terminal.print(String.join("\n", "---------------", schema.relation(), columns, rule));
    }
    RowEncoder text = OutputFiles.text(terminal.out(), schema, options(directive));
    reader.read(
        block -> {
          write(text::write, block);
          terminal.requireWritten();
        },
        ProgressListener.NONE);
    text.finish();
    terminal.print(framed ? rule : "");
  }

  private Map<String, String> options(IoDirective directive) {
    Map<String, String> options = new LinkedHashMap<>(directive.parameters());
    if (format == Format.PARQUET) {
      options.put("format", "parquet");
    } else {
      if (format == Format.CSV) {
        options.computeIfPresent("format", (_, own) -> own.equals("csv") ? own : null);
        options.putAll(Map.of("delimiter", ",", "rfc4180", "true"));
      }
      if (headers) {
        options.put("headers", "true");
      }
    }
    return options;
  }

  /** Someone else's program may choose only a name that is harmless. */
  private Path name(String relation, IoDirective directive, Content content, Terminal terminal) {
    Path asked = Path.of(directive.filename()).normalize();
    if (content == Content.OWN_ANSWER || isHarmless(asked)) {
      return asked;
    }
    Path last = asked.getFileName();
    Path name = last != null && isHarmless(last) ? last : Path.of(relation + ".csv");
    terminal.warn(
        "note: %s is written as %s, and not where its program says."
            .formatted(relation, file(name, content)));
    return name;
  }

  /** It stays inside the folder, and is not hidden. The working folder takes only data files. */
  private boolean isHarmless(Path name) {
    Path reached = folder();
    for (Path step : name) {
      reached = reached.resolve(step);
      if (step.toString().isEmpty()
          || step.toString().startsWith(".")
          || Files.isSymbolicLink(reached)) {
        return false;
      }
    }
    return !name.isAbsolute() && (!inWorkingFolder || DATA_FILE.matcher(name.toString()).matches());
  }

  private Path file(Path path, Content content) {
    Path file = folder().resolve(path);
    if (Files.isDirectory(file)) {
      return file; // It is refused, where another ending would put a file beside it.
    }
    String name = String.valueOf(path.getFileName());
    int dot = name.lastIndexOf('.') > 0 ? name.lastIndexOf('.') : name.length();
    return file.resolveSibling(
        name.substring(0, dot)
            + (content == Content.SNAPSHOT ? ".partial" : "")
            + (format == Format.PARQUET ? ".parquet" : name.substring(dot)));
  }

  private Path folder() {
    return folder == null ? Path.of(".") : folder;
  }
}

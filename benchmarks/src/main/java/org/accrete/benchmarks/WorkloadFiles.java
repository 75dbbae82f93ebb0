package org.accrete.benchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.accrete.cli.files.OutputOptions;
import org.accrete.client.ParallelJobs;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.InputFiles;
import org.accrete.workloads.direct.OutputDigest;

/** The files through which peers get their input and give back their answers. */
final class WorkloadFiles {
  private WorkloadFiles() {}

  static void write(Path folder, List<RowSource> sources, String ending) throws IOException {
    for (RowSource source : sources) {
      Path file = folder.resolve(source.schema().relation() + ending);
      OutputOptions.write(source, file, (_, _) -> {});
    }
  }

  /** What {@link #write} wrote. */
  static List<RowSource> open(Path folder, List<RowSource> sources) {
    return sources.stream()
        .map(source -> InputFiles.open(folder, source.schema(), Map.of()).orElseThrow())
        .toList();
  }

  /** Sums up each output from the Parquet files in the folder of its name, by column position. */
  static Map<String, OutputDigest> answers(Path folder, Program program, Set<String> outputs) {
    Map<String, OutputDigest> answers = new TreeMap<>();
    for (String output : outputs) {
      List<Type> types = program.relation(output).types();
      List<String> positions =
          IntStream.range(0, types.size()).mapToObj(Integer::toString).toList();
      RelationSchema schema = new RelationSchema(output, positions, types);
      answers.put(
          output,
          InputFiles.open(folder.resolve(output), schema, Map.of("filename", "*.parquet"))
              .map(WorkloadFiles::answer)
              .orElse(new OutputDigest(0, 0)));
    }
    return answers;
  }

  static RelationSchema schema(Relation relation) {
    return new RelationSchema(
        relation.name(),
        relation.columns().stream().map(Relation.Column::name).toList(),
        relation.types());
  }

  private static OutputDigest answer(RowSource source) {
    LongAdder rows = new LongAdder();
    LongAdder digest = new LongAdder();
    ParallelJobs.forEach(
        source.splits(),
        ParallelJobs.threads(),
        split ->
            source.read(
                split,
                block -> {
                  rows.add(block.rows());
                  digest.add(Digest.of(block));
                }));
    return new OutputDigest(rows.sum(), digest.sum());
  }
}

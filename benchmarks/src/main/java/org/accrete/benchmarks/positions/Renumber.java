package org.accrete.benchmarks.positions;

import java.io.IOException;
import java.io.Writer;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.table.Part;
import org.accrete.core.table.TableFile;

/**
 * A trial of neighbours as positions. It rewrites a stored graph as text in which each vertex is its
 * partition's first position plus its ordinal in the index, and times the lookups that this takes.
 * Nodes that run with {@code -Daccrete.positions=BITS} then need no lookup.
 *
 * <p>Arguments: a node's folder of parts, the tables of edges and of sources, BITS, and a folder.
 */
final class Renumber {
  private static final int BATCH = 1 << 22;
  private static final int VECTOR = 1024;

  /** For each partition, as many as keep a bin's keys in the processor's cache. */
  private static final int BINS = 512;

  private final List<TableFile> edges;
  private final int bits;
  private final Map<Long, Integer> leaves = new HashMap<>();
  private final int[] nextLeaf;
  private long lookupNanos;

  private Renumber(List<TableFile> edges, int bits) {
    this.edges = edges;
    this.bits = bits;
    nextLeaf = edges.stream().mapToInt(TableFile::groups).toArray();
  }

  public static void main(String[] arguments) throws IOException {
    Path parts = Path.of(arguments[0]);
    Renumber job = new Renumber(open(parts, arguments[1]), Integer.parseInt(arguments[3]));
    job.write(job.edges, 2, Path.of(arguments[4], "edge.facts"));
    long rows = job.edges.stream().mapToLong(TableFile::rows).sum();
    System.out.printf("%.1f ns to look up a target%n", (double) job.lookupNanos / rows);
    job.write(open(parts, arguments[2]), 1, Path.of(arguments[4], "source.facts"));
  }

  private static List<TableFile> open(Path parts, String table) throws IOException {
    List<TableFile> files = new ArrayList<>();
    try (Stream<Path> all = Files.list(parts)) {
      for (Path path : all.sorted().toList()) {
        String[] name = path.getFileName().toString().split("-", -1);
        if (name[0].equals(table)) {
          Part part =
              new Part(
                  Long.parseLong(name[0]),
                  Integer.parseInt(name[1]),
                  Integer.parseInt(name[2]),
                  Long.parseLong(name[3]),
                  Long.parseLong(name[4]),
                  Integer.parseUnsignedInt(name[5], 16));
          try (FileChannel file = FileChannel.open(path)) {
            var bytes = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), Arena.global());
            files.add(TableFile.open(part, bytes, new SymbolDictionary()));
          }
        }
      }
    }
    return files;
  }

  private void write(List<TableFile> files, int vertexColumns, Path text) throws IOException {
    try (Writer out = Files.newBufferedWriter(text)) {
      for (TableFile file : files) {
        for (int first = 0; first < file.rows(); first += BATCH) {
          int count = Math.min(BATCH, file.rows() - first);
          long[][] columns = file.read(first, count).columns();
          long before = lookupNanos;
          for (int column = 0; column < vertexColumns; column++) {
            lookupNanos = before;
            renumber(columns[column], count);
          }
          StringBuilder lines = new StringBuilder();
          for (int row = 0; row < count; row++) {
            for (int column = 0; column < columns.length; column++) {
              lines.append(columns[column][row]).append(column + 1 < columns.length ? '\t' : '\n');
            }
          }
          out.append(lines);
        }
      }
    }
  }

  /** The vertices are looked up in the order of their hashes, as a pass would. */
  private void renumber(long[] vertices, int count) {
    long start = System.nanoTime();
    int[] bins = new int[count];
    for (int i = 0; i < count; i++) {
      bins[i] = Hashing.partition(Hashing.ofOne(vertices[i]), BINS * edges.size());
    }
    int[] ends = new int[BINS * edges.size()];
    SelectionVectors.rank(bins, count, ends);
    long[] ordered = new long[count];
    SelectionVectors.place(vertices, bins, count, ordered);
    long[][] keys = new long[1][VECTOR];
    long[] hashes = new long[VECTOR];
    int[] groups = new int[VECTOR];
    for (int partition = 0, at = 0; partition < edges.size(); partition++) {
      long base = Math.ceilDiv((long) partition << bits, edges.size());
      for (int end = ends[BINS * (partition + 1) - 1], some; at < end; at += some) {
        some = Math.min(VECTOR, end - at);
        System.arraycopy(ordered, at, keys[0], 0, some);
        System.arraycopy(ordered, at, hashes, 0, some);
        Hashing.hashEach(hashes, 0, some);
        edges.get(partition).find(keys, hashes, some, groups);
        for (int i = 0; i < some; i++) {
          ordered[at + i] = base + (groups[i] >= 0 ? groups[i] : leaf(partition, keys[0][i]));
        }
      }
    }
    SelectionVectors.gather(ordered, bins, count, vertices);
    lookupNanos += System.nanoTime() - start;
  }

  private int leaf(int partition, long vertex) {
    return leaves.computeIfAbsent(vertex, _ -> nextLeaf[partition]++);
  }
}

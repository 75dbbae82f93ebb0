package org.accrete.formats.simulation;

import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.Hashing;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotHeader;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.hdf5.Hdf5Column;
import org.accrete.formats.hdf5.Hdf5File;
import org.accrete.formats.hdf5.Hdf5Object;

/**
 * Reads what a data set records of one snapshot. Its digests are of values, so they survive a copy,
 * another compression and the removal of other fields. They sample the start of the first chunk and
 * of the last, since every append takes them again for every snapshot.
 */
final class SnapshotDescription {
  private static final int SAMPLED_ROWS = 1 << 14;

  /** A dataset that must be decompressed in larger pieces than this is not sampled. */
  private static final long MOST_SAMPLING_BYTES = 4 << 20;

  /** GADGET-4 keeps these in Parameters, AREPO also in Header, and SWIFT in the other two. */
  static final List<String> PARAMETER_GROUPS =
      List.of("Parameters", "Header", "Cosmology", "Units");

  /** Not the commit or the initial conditions' file: a run may be restarted with others. */
  static final List<String> PARAMETERS =
      List.of(
          "Hubble",
          "HubbleParam",
          "Omega0",
          "OmegaBaryon",
          "OmegaLambda",
          "Seed",
          "UnitLength_in_cm",
          "UnitMass_in_g",
          "UnitVelocity_in_cm_per_s",
          "RunName",
          "h",
          "Omega_b",
          "Omega_cdm",
          "Omega_lambda",
          "w_0",
          "w_a",
          "Unit length in cgs (U_L)",
          "Unit mass in cgs (U_M)");

  private static final MathContext DIGITS = new MathContext(6);
  private static final int DARK_MATTER = 1;

  /** A dataset to sample, if the chunk has it. */
  private record Sampled(String dataset, DeclaredColumn declared) {}

  private SnapshotDescription() {}

  static SimulationRecord of(
      int number,
      ChunkHeader header,
      Optional<ChunkSet> snapshot,
      Optional<ChunkSet> catalogue,
      List<Integer> types,
      List<String> fields) {
    if (!Double.isFinite(header.scaleFactor())) {
      throw header.error(
          "its scale factor is " + header.scaleFactor(), "Leave it out with --snapshots.");
    }
    Optional<JoinedTable> haloes =
        catalogue.map(chunks ->
            header.isSwift()
                ? chunks.table("Groups", ChunkHeader.Count.GROUPS)
                : SubfindSnapshot.haloesOf(chunks));
    List<Long> particles =
        snapshot.stream()
            .flatMap(chunks ->
                IntStream.range(0, header.particleTypes())
                    .mapToObj(type -> chunks.particles(type).rows()))
            .toList();
    boolean isArepo =
        header.isArepo() || catalogue.filter(chunks -> chunks.header().isArepo()).isPresent();
    SimulationRecord run =
        new SimulationRecord(
            header.isSwift() ? "SWIFT" : isArepo ? "AREPO" : "GADGET-4",
            Double.isFinite(header.boxSize()) ? header.boxSize() : 0,
            types.stream().distinct().sorted().toList(),
            haloes.filter(table -> table.count() == ChunkHeader.Count.SUBHALOES).isPresent(),
            parameters(header),
            List.of(
                new SnapshotHeader(
                    number,
                    header.scaleFactor(),
                    particles,
                    haloes.map(JoinedTable::rows).orElse(-1L),
                    snapshot.map(SnapshotDescription::particleDigest).orElse(""),
                    haloes.map(SnapshotDescription::haloDigest).orElse(""),
                    catalogue
                        .filter(
                            chunks -> chunks.header().inAllChunks(ChunkHeader.Count.GROUPS, 0) == 0)
                        .isPresent())),
            fields);
    return snapshot.isPresent() ? run : run.withoutParticles();
  }

  private static Map<String, String> parameters(ChunkHeader header) {
    Map<String, String> found = new TreeMap<>();
    try (Hdf5File file = Hdf5File.open(header.file())) {
      for (String name : PARAMETER_GROUPS) {
        for (Hdf5Object group : file.root().find(name).stream().toList()) {
          group.attributeNames().stream()
              .filter(PARAMETERS::contains)
              .forEach(parameter ->
                  group
                      .attribute(parameter)
                      .flatMap(values -> values.stream().findFirst())
                      .ifPresent(value -> found.putIfAbsent(parameter, text(value))));
        }
      }
    }
    if (header.particleMass(DARK_MATTER) != 0) {
      found.put("dark-matter particle mass", text(header.particleMass(DARK_MATTER)));
    }
    return found;
  }

  /** A quantity is rounded to what a 32-bit float holds. A unit of mass is too large to be one. */
  private static String text(Object value) {
    return (value instanceof Double || value instanceof Float)
            && Double.isFinite(((Number) value).doubleValue())
        ? new BigDecimal(value.toString()).round(DIGITS).stripTrailingZeros().toString()
        : ChunkHeader.text(value).strip();
  }

  /** Of the dark matter alone, so that it does not depend on the types that are chosen. */
  private static String particleDigest(ChunkSet snapshot) {
    String group = snapshot.particles(DARK_MATTER).group() + "/";
    return digest(
        snapshot,
        List.of(
            new Sampled(group + "ParticleIDs", OpenColumns.IDS),
            new Sampled(group + SwiftSnapshot.GROUP_IDS, OpenColumns.IDS)));
  }

  private static String haloDigest(JoinedTable haloes) {
    String group = haloes.group() + "/";
    return digest(
        haloes.chunks(),
        List.of(
            new Sampled(group + haloes.group() + "Len", OpenColumns.IDS),
            new Sampled(group + haloes.group() + "Mass", OpenColumns.FLOATS_OR_NAN),
            new Sampled(group + "Sizes", OpenColumns.IDS),
            new Sampled(group + "Masses", OpenColumns.FLOATS_OR_NAN)));
  }

  /** Empty if the chunks have none of the datasets, or one of them cannot be sampled. */
  private static String digest(ChunkSet chunks, List<Sampled> datasets) {
    long digest = Hashing.SEED;
    for (Path path : chunks.ends()) {
      try (Hdf5File file = Hdf5File.open(path)) {
        for (Sampled sampled : datasets) {
          for (Hdf5Object dataset : file.root().find(sampled.dataset()).stream().toList()) {
            Hdf5Column column = Hdf5Column.of(dataset, Hdf5Column.WHOLE, sampled.declared());
            if (Hdf5Column.heapBytes(List.of(column)) > MOST_SAMPLING_BYTES) {
              return "";
            }
            for (long row = 0; row < Math.min(SAMPLED_ROWS, column.rows()); row++) {
              digest = Hashing.extend(digest, column.value(row));
            }
          }
        }
      }
    }
    return digest == Hashing.SEED ? "" : Digest.format(digest);
  }
}

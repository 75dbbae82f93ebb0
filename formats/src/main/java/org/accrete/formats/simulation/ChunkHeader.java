package org.accrete.formats.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.formats.hdf5.Hdf5File;
import org.accrete.formats.hdf5.Hdf5Object;

/** The attributes in a chunk's {@code Header} that say what it holds, under each code's names. */
record ChunkHeader(Path file, Map<String, List<Object>> attributes) {
  /** A count that a header gives both for its own chunk and for all of them together. */
  enum Count {
    PARTICLES(List.of("NumPart_ThisFile"), List.of("NumPart_Total")),
    GROUPS(
        List.of("Ngroups_ThisFile", "NumGroups_ThisFile"),
        List.of("Ngroups_Total", "NumGroups_Total")),
    SUBHALOES(
        List.of("Nsubhalos_ThisFile", "Nsubgroups_ThisFile"),
        List.of("Nsubhalos_Total", "Nsubgroups_Total"));

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> here;

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> total;

    Count(List<String> here, List<String> total) {
      this.here = here;
      this.total = total;
    }
  }

  private static final List<String> CHUNKS = List.of("NumFiles", "NumFilesPerSnapshot");

  /** SWIFT's {@code Time} is an age. The others' is the scale factor. */
  private static final List<String> SCALE_FACTOR = List.of("Scale-factor", "Time");

  private static final String HIGH_WORDS = "NumPart_Total_HighWord";
  private static final String MASSES = "MassTable";
  private static final String CODE = "Code";
  private static final String VIRTUAL = "Virtual";
  private static final String BOX_SIZE = "BoxSize";
  private static final String OUTPUT_TYPE = "OutputType";
  private static final String SUBSAMPLED = "SubSampleFractions";
  private static final String SIMULATED = "TotalNumberOfParticles";

  /** Of the three codes only AREPO writes these, in a snapshot and in a catalogue. */
  private static final List<String> OF_AREPO =
      List.of("Composition_vector_length", "Nsubgroups_Total");

  static ChunkHeader read(Path path) {
    List<String> names =
        new ArrayList<>(
            List.of(
                HIGH_WORDS, MASSES, CODE, VIRTUAL, BOX_SIZE, OUTPUT_TYPE, SUBSAMPLED, SIMULATED));
    Stream.of(CHUNKS, SCALE_FACTOR, OF_AREPO).forEach(names::addAll);
    Stream.of(Count.values())
        .flatMap(count -> Stream.of(count.here, count.total))
        .forEach(names::addAll);
    Map<String, List<Object>> attributes = new HashMap<>();
    try (Hdf5File file = Hdf5File.open(path)) {
      Optional<Hdf5Object> header = file.root().find("Header");
      for (String name : names) {
        header
            .flatMap(group -> group.attribute(name))
            .ifPresent(values -> attributes.put(name, values));
      }
    }
    return new ChunkHeader(path, attributes);
  }

  boolean isSwift() {
    return attributes.getOrDefault(CODE, List.of()).stream()
        .map(ChunkHeader::text)
        .anyMatch("SWIFT"::equals);
  }

  boolean isArepo() {
    return OF_AREPO.stream().anyMatch(attributes::containsKey);
  }

  /** Whether this is the file in which SWIFT joins the chunks, and which holds no rows itself. */
  boolean isVirtual() {
    return find(List.of(VIRTUAL), 0).filter(flag -> flag.intValue() != 0).isPresent();
  }

  /** Whether SWIFT wrote only a random share of the particles, or only a part of the box. */
  boolean isSubsample() {
    return attributes.getOrDefault(OUTPUT_TYPE, List.of()).stream()
            .anyMatch(type -> text(type).startsWith("Sub"))
        || attributes.getOrDefault(SUBSAMPLED, List.of()).stream()
            .anyMatch(each ->
                each instanceof Number share && share.doubleValue() > 0 && share.doubleValue() < 1);
  }

  /** Whether SWIFT was told to write none of the particles of a type that the run has. */
  boolean omits(int type) {
    return inAllChunks(Count.PARTICLES, type) == 0
        && find(List.of(SIMULATED), type).filter(count -> count.longValue() != 0).isPresent();
  }

  boolean has(Count count) {
    return find(count.total, 0).isPresent();
  }

  long chunks() {
    return require(CHUNKS, 0).longValue();
  }

  double scaleFactor() {
    return require(SCALE_FACTOR, 0).doubleValue();
  }

  /** Whether two headers are of the same moment, as far as they say. */
  boolean isSimultaneousWith(ChunkHeader other) {
    return find(SCALE_FACTOR, 0).isEmpty()
        || other.find(SCALE_FACTOR, 0).isEmpty()
        || SimulationRecord.areClose(scaleFactor(), other.scaleFactor());
  }

  /** The side of the periodic box, which is infinite if none is given. */
  double boxSize() {
    return find(List.of(BOX_SIZE), 0)
        .map(Number::doubleValue)
        .filter(side -> side > 0)
        .orElse(Double.POSITIVE_INFINITY);
  }

  /** Whether two headers are of boxes of one size, as far as they say. */
  boolean hasBoxOf(ChunkHeader other) {
    return Double.isInfinite(boxSize())
        || Double.isInfinite(other.boxSize())
        || SimulationRecord.areClose(boxSize(), other.boxSize());
  }

  int particleTypes() {
    return attributes.getOrDefault(Count.PARTICLES.total.getFirst(), List.of()).size();
  }

  /** The mass of every particle of a type, or 0 if each has its own. */
  double particleMass(int type) {
    return find(List.of(MASSES), type).map(Number::doubleValue).orElse(0.0);
  }

  /** The index is a particle's type, and 0 for the other counts. */
  long inThisChunk(Count count, int index) {
    return unsigned(require(count.here, index));
  }

  long inAllChunks(Count count, int index) {
    long total = unsigned(require(count.total, index));
    long high =
        count == Count.PARTICLES
            ? find(List.of(HIGH_WORDS), index).map(Number::longValue).orElse(0L)
            : 0;
    return high == 0 ? total : high << 32 | (total & 0xFFFFFFFFL);
  }

  InputError error(String problem, String remedy) {
    return new InputError(file.toString(), problem, remedy);
  }

  static String text(Object attribute) {
    return attribute instanceof byte[] bytes ? new String(bytes, UTF_8) : attribute.toString();
  }

  private static long unsigned(Number count) {
    return count instanceof Integer narrow ? Integer.toUnsignedLong(narrow) : count.longValue();
  }

  private Optional<Number> find(List<String> names, int index) {
    return names.stream()
        .map(name -> attributes.getOrDefault(name, List.of()))
        .filter(values -> index < values.size() && values.get(index) instanceof Number)
        .map(values -> (Number) values.get(index))
        .findFirst();
  }

  private Number require(List<String> names, int index) {
    return find(names, index)
        .orElseThrow(() ->
            error(
                "its Header has no " + String.join(" or ", names),
                "Check that GADGET-4, AREPO or SWIFT wrote it. Other layouts load with --schema."));
  }
}

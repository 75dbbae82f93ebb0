package org.accrete.formats.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.accrete.core.columns.Values;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.FileSplit;
import org.accrete.formats.common.SplitRows;
import org.accrete.formats.hdf5.Hdf5File;
import org.accrete.formats.hdf5.Hdf5Object;

/**
 * The numbers in a snapshot's header, with its cosmology and its units. SWIFT's cosmology also gets
 * the names that GADGET-4 and AREPO use, so that one rule serves all three.
 */
final class HeaderRows {
  private static final int MOST_VALUES = 16;
  private static final Map<String, String> GADGET_NAMES =
      Map.of(
          "h",
          "HubbleParam",
          "Omega_m",
          "Omega0",
          "Omega_b",
          "OmegaBaryon",
          "Omega_lambda",
          "OmegaLambda",
          "Unit length in cgs (U_L)",
          "UnitLength_in_cm",
          "Unit mass in cgs (U_M)",
          "UnitMass_in_g");
  private static final String SWIFT_SECONDS = "Unit time in cgs (U_t)";
  private static final String COMOVING = "ComovingIntegrationOn";
  private static final String AGE = "Age_in_Gyr";

  private static final double SECONDS_PER_GYR = 3.15576e16;
  private static final double KILOMETRES_PER_MEGAPARSEC = 3.085677581491367e19;
  private static final int INTEGRATION_STEPS = 1 << 14;

  private HeaderRows() {}

  static SplitRows source(int snapshot, ChunkHeader header) {
    FileSplit split =
        blocks -> {
          BlockBuilder rows = new BlockBuilder(SimulationRelations.HEADER.types(), blocks);
          valuesOf(header)
              .forEach((name, value) -> {
                rows.set(0, snapshot);
                rows.setSymbol(1, name.getBytes(UTF_8));
                rows.set(2, Values.ofFloat(value));
                rows.endRow();
              });
          rows.flush();
        };
    return new SplitRows(SimulationRelations.HEADER, List.of(split));
  }

  private static Map<String, Double> valuesOf(ChunkHeader header) {
    Map<String, Double> values = new TreeMap<>();
    try (Hdf5File file = Hdf5File.open(header.file())) {
      // A run's Parameters say what was asked for, and its Header what was used.
      for (String group : SnapshotDescription.PARAMETER_GROUPS) {
        file.root()
            .find(group)
            .ifPresent(found ->
                found.attributeNames().stream()
                    .filter(name ->
                        !group.equals("Parameters")
                            || SnapshotDescription.PARAMETERS.contains(name)
                            || name.equals(COMOVING))
                    .filter(name -> !name.endsWith("ThisFile"))
                    .forEach(name -> put(name, numbersOf(found, name), values)));
      }
    }
    GADGET_NAMES.forEach(
        (swift, gadget) -> values.putIfAbsent(gadget, values.getOrDefault(swift, Double.NaN)));
    if (Double.isFinite(header.boxSize())
        && Stream.of("BoxSize[1]", "BoxSize[2]")
            .allMatch(side -> values.getOrDefault(side, header.boxSize()) == header.boxSize())) {
      values.put("BoxSize", header.boxSize());
    }
    ToDoubleFunction<String> value = name -> values.getOrDefault(name, Double.NaN);
    values.put(
        AGE,
        (header.isSwift()
                ? value.applyAsDouble("Time") * value.applyAsDouble(SWIFT_SECONDS)
                : ageInSeconds(header.scaleFactor(), value))
            / SECONDS_PER_GYR);
    values.values().removeIf(each -> each.isNaN());
    return values;
  }

  /**
   * An attribute that is unreadable, as a compound one is, must not keep a snapshot from loading.
   */
  private static List<Double> numbersOf(Hdf5Object group, String name) {
    try {
      return group.attribute(name).orElse(List.of()).stream()
          .filter(Number.class::isInstance)
          .map(each -> ((Number) each).doubleValue())
          .toList();
    } catch (InputError _) {
      return List.of();
    }
  }

  private static void put(String name, List<Double> numbers, Map<String, Double> values) {
    for (int index = 0; index < Math.min(numbers.size(), MOST_VALUES); index++) {
      values.put(numbers.size() == 1 ? name : name + "[" + index + "]", numbers.get(index));
    }
  }

  /**
   * Integrates Friedmann's equation without radiation, as the codes do, by the midpoint rule in the
   * root of the scale factor. NaN if the run has no cosmology.
   */
  private static double ageInSeconds(double scaleFactor, ToDoubleFunction<String> value) {
    double matter = value.applyAsDouble("Omega0");
    double lambda = value.applyAsDouble("OmegaLambda");
    double hubble = value.applyAsDouble("HubbleParam") * hubbleUnit(value);
    double step = Math.sqrt(scaleFactor) / INTEGRATION_STEPS;
    double sum = 0;
    for (int point = 0; point < INTEGRATION_STEPS; point++) {
      double a = (point + 0.5) * step * (point + 0.5) * step;
      sum += 2 * a / Math.sqrt(matter + (1 - matter - lambda) * a + lambda * a * a * a);
    }
    return matter > 0 && hubble > 0 && value.applyAsDouble(COMOVING) != 0
        ? sum * step / hubble
        : Double.NaN;
  }

  /**
   * What HubbleParam multiplies, per second. That is 100 km/s/Mpc, unless GADGET-4's Hubble says
   * otherwise by more than the rounding of its units.
   */
  private static double hubbleUnit(ToDoubleFunction<String> value) {
    double usual = 100 / KILOMETRES_PER_MEGAPARSEC;
    double stated =
        value.applyAsDouble("Hubble")
            * value.applyAsDouble("UnitVelocity_in_cm_per_s")
            / value.applyAsDouble("UnitLength_in_cm");
    return Math.abs(stated / usual - 1) > 1e-5 ? stated : usual;
  }
}

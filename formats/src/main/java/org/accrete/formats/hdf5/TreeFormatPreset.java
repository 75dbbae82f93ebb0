package org.accrete.formats.hdf5;

import java.util.List;
import java.util.Map;

/**
 * Where a known tool keeps its merger trees, and what it calls the usual columns, so that one
 * declaration reads them all.
 *
 * @param groups the first of these that the file has is the one to read
 */
public record TreeFormatPreset(List<String> groups, Map<String, List<String>> synonyms) {
  public static final TreeFormatPreset NONE = new TreeFormatPreset(List.of(), Map.of());

  /** The extended trees have a dataset for each column, the basic ones one compound dataset. */
  public static final TreeFormatPreset SUBLINK =
      new TreeFormatPreset(
          List.of("Tree"),
          Map.of(
              "halo",
              List.of("SubhaloID"),
              "id",
              List.of("SubhaloID"),
              "descendant",
              List.of("DescendantID"),
              "host",
              List.of("FirstSubhaloInFOFGroupID"),
              "snapshot",
              List.of("SnapNum"),
              "particles",
              List.of("NumParticles")));

  /** Galacticus once misspelt this name. */
  private static final List<String> DESCENDANT = List.of("descendantIndex", "descendentIndex");

  public static final TreeFormatPreset GALACTICUS =
      new TreeFormatPreset(
          List.of("forestHalos", "haloTrees"),
          Map.of(
              "halo",
              List.of("nodeIndex"),
              "id",
              List.of("nodeIndex"),
              "descendant",
              DESCENDANT,
              "descendantindex",
              DESCENDANT,
              "descendentindex",
              DESCENDANT,
              "host",
              List.of("hostIndex"),
              "particles",
              List.of("particleCount"),
              "mass",
              List.of("nodeMass")));
}

package org.accrete.formats.hdf5;

import java.util.List;

/**
 * Where a known tool keeps its merger trees, and what it calls the usual columns, so that one
 * declaration reads them all.
 *
 * @param groups the first of these that the file has is the one to read
 */
public record TreeFormatPreset(List<String> groups, List<List<String>> synonyms) {
  public static final TreeFormatPreset NONE = new TreeFormatPreset(List.of(), List.of());

  /** The extended trees have a dataset for each column, the basic ones one compound dataset. */
  public static final TreeFormatPreset SUBLINK =
      new TreeFormatPreset(
          List.of("Tree"),
          List.of(
              List.of("halo", "id", "SubhaloID"),
              List.of("descendant", "DescendantID"),
              List.of("host", "FirstSubhaloInFOFGroupID"),
              List.of("snapshot", "SnapNum"),
              List.of("particles", "NumParticles")));

  public static final TreeFormatPreset GALACTICUS =
      new TreeFormatPreset(
          List.of("forestHalos", "haloTrees"),
          List.of(
              List.of("halo", "id", "nodeIndex"),
              List.of("descendant", "descendantIndex", "descendentIndex"),
              List.of("host", "hostIndex"),
              List.of("particles", "particleCount"),
              List.of("mass", "nodeMass")));
}

package org.accrete.control.api;

import java.util.List;
import java.util.Map;

/**
 * How far a load that has all its blocks has got with clustering them.
 *
 * @param ended whether the load is ready to be committed, or to say why it cannot be
 * @param lostBlocks by relation, the blocks that must be stored again before it can go on
 * @param slowBlocks those whose nodes lag, and hold it up until they are stored again elsewhere
 * @param done from 0 to 1, after which only copies are awaited
 */
public record ClusteringStatus(
    boolean ended,
    Map<String, List<Integer>> lostBlocks,
    Map<String, List<Integer>> slowBlocks,
    double done) {}

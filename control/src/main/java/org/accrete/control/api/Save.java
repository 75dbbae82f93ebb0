package org.accrete.control.api;

import java.util.List;

/**
 * The relations of a data set that one query saved.
 *
 * @param version the number of their recipe
 * @param outdatedInputs the relations of the same data set that it read, and that have changed
 *     since
 * @param bytes about what its recipe takes
 */
public record Save(
    long version,
    List<String> relations,
    List<String> outdatedInputs,
    long bytes,
    boolean isStale) {}

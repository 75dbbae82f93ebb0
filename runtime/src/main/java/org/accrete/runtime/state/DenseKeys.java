package org.accrete.runtime.state;

import java.util.List;
import org.accrete.core.table.TableFile;

/**
 * One partition's part of an index whose key is a store's key, so that the store may keep its
 * values beside the index's keys. No answer depends on whether it does.
 *
 * @param storeColumns for each of the index's key columns in turn, the store's column
 * @param tableColumns the same, as columns of the index
 */
public record DenseKeys(TableFile file, List<Integer> storeColumns, List<Integer> tableColumns) {}

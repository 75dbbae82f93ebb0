/**
 * Parquet, read with Hardwood and written with Apache's metadata structures, without Hadoop. Start
 * at {@link ParquetSplits}.
 */
@NullMarked
package org.accrete.formats.parquet;

import org.jspecify.annotations.NullMarked;

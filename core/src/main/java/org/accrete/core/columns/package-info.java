/** Values as longs, rows as columns of them, and both as bytes. Start at {@link RowBlock}. */
package org.accrete.core.columns;

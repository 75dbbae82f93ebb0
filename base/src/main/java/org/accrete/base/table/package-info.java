/**
 * The one file format for rows at rest: loaded input, indexes and results. Start at {@link Header}.
 */
package org.accrete.base.table;

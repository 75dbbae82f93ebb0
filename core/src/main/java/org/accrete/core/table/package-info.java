/**
 * The one file format for rows at rest: loaded input, indexes and results. Start at {@link
 * TableHeader}.
 */
package org.accrete.core.table;

/**
 * Where rows come from, whether files or generators, and how bad input is reported. Start at {@link
 * RowSource}.
 */
@NullMarked
package org.accrete.core.rows;

import org.jspecify.annotations.NullMarked;

/**
 * What all formats share: a directive's options, choosing columns, and filling blocks. Start at
 * {@link FileSplit}.
 */
@NullMarked
package org.accrete.formats.common;

import org.jspecify.annotations.NullMarked;

/**
 * Delimited text, parsed as bytes: Soufflé's facts, CSV and consistent-trees. Start at {@link
 * TextSplits}.
 */
@NullMarked
package org.accrete.formats.text;

import org.jspecify.annotations.NullMarked;

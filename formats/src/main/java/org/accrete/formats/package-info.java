/**
 * Files in and out: {@link org.accrete.formats.Inputs} and {@link org.accrete.formats.Outputs} pick
 * the format that a directive asks for.
 */
@NullMarked
package org.accrete.formats;

import org.jspecify.annotations.NullMarked;

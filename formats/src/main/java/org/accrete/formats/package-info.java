/**
 * Files in and out: {@link org.accrete.formats.InputFiles} and {@link
 * org.accrete.formats.OutputFiles} pick the format that a directive asks for.
 */
@NullMarked
package org.accrete.formats;

import org.jspecify.annotations.NullMarked;

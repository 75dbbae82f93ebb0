/**
 * Makes one text that stands alone out of a program, the files that it includes, the values of its
 * parameters and the stored relations that it uses. That text is what a cluster keeps, so a new
 * leader compiles the very same program, whatever has become of the files, the library or the data
 * sets. Start at {@link Linker}.
 */
package org.accrete.compiler.link;

/** A checked program: typed, grounded, stratified and monotone, with its shorthand expanded. */
package org.accrete.language.program;

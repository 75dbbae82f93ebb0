/**
 * A checked program: typed, grounded, stratified and monotone, with its shorthand expanded. Start
 * at {@link Program}.
 */
package org.accrete.compiler.program;

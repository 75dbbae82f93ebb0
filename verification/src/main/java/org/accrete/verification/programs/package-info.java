/**
 * Random programs and inputs from a seed. Programs are written as text, so that they also test the
 * parser and the checker, and so that a failing one can be read and run by hand. Start at {@link
 * Example}.
 */
package org.accrete.verification.programs;

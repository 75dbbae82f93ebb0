/**
 * Statements to plainer statements: components are instantiated, files' declarations merged,
 * parameters substituted and named columns put in place. Start at {@link Expander}.
 */
package org.accrete.compiler.expand;

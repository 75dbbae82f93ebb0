/**
 * Turns a checked program into stages. Start at {@link org.accrete.compiler.planner.Planner}.
 *
 * <p>The logical half runs on the inputs' statistics. {@code lowering} makes a {@code logical}
 * program, and the {@code passes} rewrite it, guided by the bounds and estimates of {@code
 * analysis}.
 *
 * <p>The physical half plans one stage at a time, on the real {@code statistics} of what is
 * finished. The {@code worklist} finds the relations whose inputs exist, {@code stage} makes stores
 * and pipelines of their clauses, and {@code components} plans the one special operator. Once a
 * query is complete, {@code notes} tells which of its questions have merged rows.
 */
package org.accrete.compiler.planner;

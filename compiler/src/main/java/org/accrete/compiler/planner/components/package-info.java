/** The connected-components operator. Start at {@link ComponentsOperator}. */
package org.accrete.compiler.planner.components;

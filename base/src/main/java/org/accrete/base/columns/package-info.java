/** Values as longs, rows as columns of them, and both as bytes. */
package org.accrete.base.columns;

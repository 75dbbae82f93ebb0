/**
 * Seeded synthetic data. Every row is a pure function of a {@link
 * org.accrete.workloads.GeneratorSpec} and the row's position, so that any number of machines can
 * make one data set without talking.
 */
@NullMarked
package org.accrete.workloads;

import org.jspecify.annotations.NullMarked;

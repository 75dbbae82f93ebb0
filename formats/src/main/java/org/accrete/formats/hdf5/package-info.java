/** HDF5 datasets as columns, read in slices with jHDF. Start at {@link Hdf5Splits}. */
@NullMarked
package org.accrete.formats.hdf5;

import org.jspecify.annotations.NullMarked;

# Files in HDF5 2.0's own format were refused

**How it showed.** With h5py 3.16 and `libver="latest"`, every compressed dataset and every compound was refused for its unknown version.
The documents promise both.

**Cause.** That format has layouts and types of version 5, and jHDF stops at 4 and 3.

**Fix.** The bytes have not moved, so jHDF is shown the older number. A layout of version 5 only gives a chunk's size more bytes in the index,
and our readers of indexes already take that width from the file. A complex number, the one new class, is shown as a sequence: it is no column, but the
members beside it are. It costs a copy of each type's message.

**Test.** `Hdf5Test.readsTheFormatOfVersion2` and `aComplexNumberIsNotAColumn`, on a file that HDF5 2.0.0 wrote, which `DamagedFilesTest` also damages. Once, 600 random datasets
of that format, with all sorts of types, chunks and filters, were loaded and compared with what was written. All were exact.

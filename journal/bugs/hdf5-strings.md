# HDF5 strings lost every byte above 127

**How it showed.** Two different names in a numpy `S` array became one symbol.

**Cause.** jHDF decodes strings as ASCII or UTF-8, and replaces what does not fit.

**Fix.** `Hdf5String` takes the bytes, for datasets and for attributes.

**Test.** `Hdf5Test.stringsKeepEveryByte`.

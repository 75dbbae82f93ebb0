# Reading files: bytes for text, and little trust in libraries

Figures are from one 32-core machine that was heavily shared (a load of 50 to 65), so compare only
those in the same sentence.

## Text

Loading has to keep up with a quarter of DuckDB's rate while writing two durable copies, so parsing
must be a small part of it. Only one design was built: a file is cut into ranges of bytes, and a line
of plain numbers is read in one pass, eight digits at a time. Anything unusual (a quote, a symbol, a
value near a limit, a fault) falls to a second, plain path, so the fast one decides nothing about
what is legal. A split does not know its first line's number; lines are counted only for an error.

On one thread, 30 million rows (1.3 GB) parse in 1.8 to 2.0 s, where DuckDB takes 9.0 to 9.9 s. The
whole load of 67 million edges into four nodes, to its acknowledgement, took 6.1 s against 2.3 s for
DuckDB's load into memory on 16 threads: 38% of its rate. Generating as many rows on the nodes took
2.7 to 3.3 s, so about half of the time is storing, not reading.

Two departures from Soufflé were deliberate. Extra fields are an error, because they usually mean a
wrong declaration. `NAME.csv` is never picked up as input, because it is what results are called.

## HDF5

The first version asked jHDF for slices. Tests with files from h5py found three things wrong.

- A chunk that was never written came back as values, with no error and with no regard to the
  dataset's fill value.
- A file that was one byte short was read without complaint.
- A slice of a contiguous dataset was fetched a value at a time, each with a system call. This showed
  as a fuzzing run that seemed to hang.

So jHDF now only finds things and unpacks chunks. `Slice` fetches the bytes, and the file's size is
held to the one in its superblock. That also avoids a `BigInteger` for each unsigned id. Paths are
walked by hand, since jHDF would follow a link to any file that the node can read.

One real file has a region reference, and jHDF cannot list the group that holds it. The error suggests
`h5copy`; we tried that on the file, and the copy loads. (Groups are [now listed by us](raw-output.md#keeping-jhdf), so only
that dataset is lost.)

About one damaged file in 700 makes jHDF allocate more than 50 MB on the strength of a bad length, and
a length can be up to 2 GB. If that fails it is reported as a damaged file, which is one reason why a
node must not exit on the first `OutOfMemoryError`.

## Parquet

Hardwood reads. Of the first 368 damaged files, three made it hang for good, and 13 made it allocate
over 50 MB; the hang that we looked at was assembling a page from beyond the end of its column. `LengthCheck`
now checks the footer and the page headers first, with Apache's Thrift structures. After that, 5,000
damaged files gave neither.

For writing, `parquet-hadoop` was the suggestion, but it brings about 10 MB of jars and needs Hadoop
to compile. Required, plain, Zstandard pages need only those same Thrift structures and two small
classes, and blocks can then be compressed in parallel. DuckDB and Spark both read the result.

Reading is slower than text: 2.9 to 3.6 s for the 30 million rows above, in row groups of 160,000.
Each split opens the file afresh and decodes on one thread; which of the two matters is not measured.

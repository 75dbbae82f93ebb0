# Libraries, and what is still written by hand

The engine is ours, and everything else should come from a library unless there is a reason. We went through what was
hand-written. Only the first two rows were tried both ways.

| part | now | why |
| --- | --- | --- |
| Metrics | the Prometheus client | Our own writer was 25 lines, but it had no escaping and invented names for processor time and the heap. The library gives the standard `process_*` and `jvm_*` metrics that dashboards expect. It adds nine jars, and the route got no shorter. |
| The console's editor and plots | CodeMirror, uPlot | They replaced hand-written ones. |
| The parser | by hand | Every error needs its own remedy, and nesting needs a bound ([front end](front-end.md)). |
| HTTP routing | by hand, on Netty's codec | Frameworks want a port of their own, and a node has [one](one-port.md). The same routes also run without sockets, in `accrete run`. |
| The log's encoding | by hand, in the wire format of Protocol Buffers | Generated classes would duplicate every record of the catalogue ([cluster identity](cluster-identity.md)). |
| The codec for messages | by hand | Nodes of one build need no schema, and rows travel as columns anyway. |
| Writing Parquet | by hand, on Apache's format structures | The usual writer brings Hadoop. We write only flat, required columns, and tests read them back with DuckDB. |
| Parsing text | by hand | It splits files among threads and parses straight into columns ([formats](formats.md)). |
| Three HDF5 filters | by hand | jHDF lacks N-bit and scale-offset, which SWIFT uses, and does not verify Fletcher-32. |
| Tokens | an HMAC, from the JDK | One issuer and one algorithm do not need JWT. |
| Hash tables, queues and sketches | by hand | They are the engine: off the heap, charged to a budget, checkpointed, and deterministic in the simulator. |
| The Python wheel's builder | by hand, 50 lines | `pip install` must work on login nodes that cannot fetch a build backend. |

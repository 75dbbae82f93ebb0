# Without TLS, frames and loaded blocks had only TCP's checksum

**How it showed.** By reading, beside [damaged spills](damaged-spills.md). A bit that flipped in a network card or a switch could change a fact, a wave or a loaded row.

**Cause.** Frames had a length and a kind, and no checksum. The checksums of a checkpoint's chunk and of a loaded block were made by the receiver.

**Fix.** Each frame and its header have a CRC-32C (`FrameHeader`), with or without TLS. A mismatch closes the connection, which its sender reports as lost frames. That costs eight
bytes a frame. The Java and Python clients add `crc32=` to every request that has a body, and a mismatch is a 503, which they repeat. Other clients may leave it out.
Targets and replies [came later](unchecked-http.md).

**Test.** `FrameReaderTest` and `RouteTableTest`.

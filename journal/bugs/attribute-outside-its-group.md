# An HDF5 attribute was read from outside the chosen group

**Found by** a tester of 5ef20a8a, by reading the code.

**How it showed.** With `group="Snapshot"`, the column `@Header/Time` gave the value in `/Header`, although `/Snapshot/Header` had one of its own.

**Cause.** Only the paths of datasets started from the group.

**Fix.** An attribute is looked for in the group first. The root is still tried next, since `group="PartType1"` with `@Header/Time` is the usual way to read a snapshot. It costs nothing.

**Test.** `ComputedColumnsTest.anAttributesPathStartsFromTheGroupIfItCan`.

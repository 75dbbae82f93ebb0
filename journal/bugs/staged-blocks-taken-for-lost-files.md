# A test took replaced blocks for lost files

**How it showed.** `CoordinatorsTest.norDoCoordinatorsOnOldFolders` sometimes found that a worker's files of table 1 had gone.

**Cause.** Table 1 holds the load's staged blocks. Watching a real cluster's folders showed them deleted about a second after the load, leaving
tables 4, 5 and 7. A quick run lists them before the running worker's next sweep.

**The other suspect.** The coordinators on old folders issue table 1 too, so a worker that obeyed them would delete exactly the same files. Files of table 1 were therefore
planted in both workers' folders before they met those coordinators. They were still there eight seconds after the workers had refused.

**What else that showed.** The test's twelve small queries all wrote to one table. So the wrong coordinators never reached the ids of the tables that the workers really keep, and the last check could not fail
once the blocks had gone.

**Fix.** The test waits until no file has a single copy before it lists them. It also loads data through the wrong coordinators until they have passed the workers' highest table.

# A passing read error deleted the last copy of a part

**How it showed.** One machine was lost, and a survivor could not open files for three seconds. From then on it said that it lacked files that were intact, and when its partitions moved it deleted them.

**Cause.** A failed check made the node forget the file. Repair then reserved the same name for a download, which hid the file from listings. When the download was given up, it deleted a file that it had never written.

**Fix.** Every part is written as a draft under another name, and renamed when it is whole, so a writer can delete only its own draft. A file that fails a check is *unusable*: it counts as no copy, stays on the disk, and is checked again after two seconds, or a minute if it was damaged. It costs a rename for each part, and room for both files while one replaces the other.

**Test.** `DamagedFilesTest.aPassingErrorDoesNotCostTheLastCopy` and `norBothCopiesIfItStrikesBothHolders`.

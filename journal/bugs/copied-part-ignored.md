# An edited copy of a library file was ignored

**Found by** a tester of 5ef20a8a.

**How it showed.** In a copy of `rules/`, a program gave the library's answer although `parts/catalogue.dl` beside it had been edited. There was no note.

**Cause.** The library includes its files without their ending, and a user's file was found only by its exact name. One part also names another from the library's root, and not from its own folder.

**Fix.** `parts/NAME` is first looked for in the folder `parts` beside the user's file, also when another part asks for it. `sublink-trees` names `descendants.dl` with its ending. A program that is run or included from the library
takes no file of the user's, and nor do those that Python's `trees` and `main_branches` write.

We did not let every name find a local file. The tutorial has its reader write `progenitors.dl`, which would then have changed the meaning of `.include "progenitors"` in silence.

**Cost.** Python sends all of a `parts` folder with a program that includes a part by the library's name for it.

**Tests.** `CopiedLibraryTest`, and `test_a_copy_of_a_part_takes_the_place_of_the_librarys`.

# `.include "../x.dl"` took another file across a link

**Found by** a tester of abf34d95.

**How it showed.** With `home/queries` a link to `group/queries`, a program there included `home/settings.dl`, where the shell finds `group/settings.dl`. So its answer depended on the path by which it was run.

**Cause.** `..` was removed as text, so that a client and a server would agree on a file's name.

**Fix.** The command takes the real path where the two differ (`LocalIncludes`). Python reads the real file, and sends it under the name that the server will look for.
Our first version still took the shorter path if only that existed, and followed a link in the path's last step too. A tester showed both, so now only the folder is resolved, and always.

**Cost.** Python refuses a program that includes both such files, since they would have one name.

**Test.** `test_an_include_goes_up_from_where_a_linked_folder_really_is` and `test_only_the_folder_of_an_include_is_resolved`.

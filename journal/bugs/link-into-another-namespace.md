# A link into another mount namespace passed the check of `--allow`

**How it showed.** An analyst mounted a forbidden folder over an allowed one, in a mount namespace of her own, and linked to it through
`/proc/PID/root`. A node that may inspect her processes, as root may, loaded the forbidden file.

**Cause.** The [check of the opened file](swapped-link.md) asked the kernel for its path, which is its path in her namespace.

**Fix.** `FileHandle` resolves links as text, and then opens the real path a step at a time with `O_NOFOLLOW`. That costs a few system calls
for each step.

**Test.** `LoadTaskPlannerTest.aLinkIntoAnotherMountNamespaceIsNotFollowed`.

# A rebuild looked up its rules in another program

**The symptom.** The leader died of an `ArrayIndexOutOfBoundsException` in seeds 423, 1494 and 1617 of `SimulationTest`, at `b03a0723`.

**The cause.** A plan names rules by their numbers in its program. A cached view that has one copy is rebuilt from the plan that made it, on behalf of whichever query needs it next.
The leader entered that rebuild in the second query's profile, and looked the numbers up in the second program. It found the wrong rules, or none.
The fault is older than that commit. It probably showed now because [far smaller tables stay uncopied](../decisions/library-stage-by-stage.md).

**The fix.** A rebuild's cost goes by its title, and names no rule. A check of the bounds would have stopped the crash, and still blamed the wrong rules. The three seeds are the test.

# A load called a block lost that a hung disk still held

**Who found it.** The simulator, with seed 97, once every other seed began with a further fault.

**How it showed.** One disk hung during a load, and another host was destroyed. The load failed with "both copies of a block were lost".

**Cause.** A part that only a sick node has is reported as unavailable, and the load took that for lost.

**Fix.** While any member is sick, a load waits for its blocks.

**Cost.** A load that has really lost both copies fails only once no member is sick.

**Test.** Seed 97 of `SimulationTest`. A change of schedule can move it off this case.

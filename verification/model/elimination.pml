/*
 * Sealing a stage that has several fixpoints: vertex elimination, with a fault at any moment.
 *
 * Every tree on five vertices is tried, with every way of dealing the vertices to two
 * partitions. A link goes to its earlier end, which keeps its latest neighbour as its parent and
 * makes a pair of any other and that parent. Which pairs are made depends on the order of arrival.
 * At the fixpoint each partition seals its parents in its own time. A fault empties one partition,
 * sealed or not, and everything fires again. The claim: when both are sealed, every vertex but the
 * last has a parent in the sealed parts.
 *
 * Left out: waves and generations, which recovery.pml covers. Here the fixpoint is seen at once.
 *
 *     spin -run -DSAFETY -m100000 elimination.pml
 *
 * Defined before -run, each of these must break the claim:
 *     -DDROPS_ROWS       a sealed partition takes itself to have every row already
 *     -DNEVER_FINISHES   claims that the stage cannot finish after the last fault, to show that it can
 */

#ifndef FAULTS
#define FAULTS 1
#endif

#define VERTICES 5
#define LINKS 10
#define NONE 0

/* A set of links has a bit for each: 0-1, 0-2, 1-2, 0-3, 1-3, 2-3, 0-4, ... */
#define FIRST_TO(later) (later * (later - 1) / 2)
#define LATER(edge) (edge < 1 -> 1 : (edge < 3 -> 2 : (edge < 6 -> 3 : 4)))
#define EARLIER(edge) (edge - FIRST_TO(LATER(edge)))
#define BIT(earlier, later) (1 << (FIRST_TO(later) + earlier))
#define HOME(vertex) ((homes >> vertex) & 1)

short graph;
byte homes, faults;
byte parent[VERTICES - 1], sealedParent[VERTICES - 1];

/* Each partition's pairs, and the links that are pending or on their way to their earlier ends. */
short pairs[2], moving;
bit sealed[2];

hidden short vertex, held, offered, connected, edge, sweep;

inline arrive(number) {
  moving = moving & ~(1 << number);
  vertex = EARLIER(number); offered = LATER(number); held = parent[vertex];
  if
#ifdef DROPS_ROWS
  :: sealed[HOME(vertex)]
#else
  :: false
#endif
  :: else ->
     sealed[HOME(vertex)] = false;
     parent[vertex] = (offered > held -> offered : held);
     if
     :: held != NONE && held != offered ->
        edge = (held < offered -> BIT(held, offered) : BIT(offered, held));
        moving = moving | (edge & ~pairs[HOME(vertex)]);
        pairs[HOME(vertex)] = pairs[HOME(vertex)] | edge
     :: else
     fi
  fi
}

inline seal(p) {
  for (vertex : 0 .. VERTICES - 2) {
    sealedParent[vertex] = (HOME(vertex) == p -> parent[vertex] : sealedParent[vertex])
  }
  sealed[p] = true
}

inline lose(p) {
  faults++;
  for (vertex : 0 .. VERTICES - 2) {
    parent[vertex] = (HOME(vertex) == p -> NONE : parent[vertex])
  }
  pairs[p] = 0; sealed[p] = false;
  moving = graph | pairs[1 - p]
}

#define MOVING(number) (moving & (1 << number))

init {
  atomic {
    select (graph : 1 .. 1023);
    select (homes : 0 .. 15);
    d_step {
      connected = 1;
      for (sweep : 1 .. VERTICES) {
        for (edge : 0 .. LINKS - 1) {
          held = (1 << EARLIER(edge)) | (1 << LATER(edge));
          connected = ((graph & (1 << edge)) && (connected & held) -> connected | held : connected)
        }
      }
      held = 0;
      for (edge : 0 .. LINKS - 1) { held = held + ((graph >> edge) & 1) }
      moving = (connected == 31 && held == VERTICES - 1 -> graph : 0)
    }
  }
endIfNoTree:
  moving != 0;
end:
  do
  :: d_step { MOVING(0) -> arrive(0) }
  :: d_step { MOVING(1) -> arrive(1) }
  :: d_step { MOVING(2) -> arrive(2) }
  :: d_step { MOVING(3) -> arrive(3) }
  :: d_step { MOVING(4) -> arrive(4) }
  :: d_step { MOVING(5) -> arrive(5) }
  :: d_step { MOVING(6) -> arrive(6) }
  :: d_step { MOVING(7) -> arrive(7) }
  :: d_step { MOVING(8) -> arrive(8) }
  :: d_step { MOVING(9) -> arrive(9) }
  :: d_step { moving == 0 && !sealed[0] -> seal(0) }
  :: d_step { moving == 0 && !sealed[1] -> seal(1) }
  :: d_step { faults < FAULTS -> lose(1) }
  :: moving == 0 && sealed[0] && sealed[1] ->
     assert(sealedParent[0] && sealedParent[1] && sealedParent[2] && sealedParent[3]);
#ifdef NEVER_FINISHES
     assert(faults < FAULTS);
#endif
     break
  od
}

/*
 * The flood that contracts a graph into cells, with a fault at any moment, sealing included.
 *
 * Every directed graph of up to three edges on four vertices is tried, with one, two or three of
 * the vertices in the partition that fails. A vertex that has an edge and no cell may offer itself
 * as a centre. A vertex keeps the first cell that it is offered and passes it along its edges; any
 * other cell makes a contact. At the fixpoint each partition seals its cells and contacts in its
 * own time. A fault leaves one partition with any subset of its cells and none of its contacts, as
 * a checkpoint that was cut short may, and everything fires again. The claim: when both are sealed,
 * every vertex has a cell, and the contacts connect two vertices' cells just if the edges connect
 * the vertices.
 *
 * A cell is named after its centre here. In the engine a centre that is offered again after a fault
 * gets a new number, so one such centre may take the name of a vertex that has no edge of its own.
 *
 * Left out: waves and generations, which recovery.pml covers. Here the fixpoint is seen at once.
 *
 *     spin -run -DSAFETY -m100000 flood.pml
 *
 * Defined before -run, each of these must break the claim:
 *     -DDROPS_ROWS       a sealed partition takes itself to have every row already
 *     -DCOUNTED_CELLS    a partition counts its cells from the same start again after a fault
 *     -DOFFERS_ONCE      a centre whose offer was lost on its way is not offered again
 *     -DNEVER_FINISHES   claims that the stage cannot finish after the last fault, to show that it can
 */

#ifndef FAULTS
#define FAULTS 1
#endif

#define N 4

/* A set of edges, offers or contacts has a bit for each ordered pair. */
#define BIT(a, b) (1 << (N * (a) + (b)))
#define ROW(set, a) (((set) >> (N * (a))) & 15)
#define HOME(vertex) ((vertex) < failing)
#define HAS_EDGE(vertex) (ROW(graph, vertex) || (graph & (4369 << (vertex))))

int graph;
byte failing, faults;

/* A cell's number plus one, or zero. */
byte cell[N], sealedCell[N];

/* The offers of (vertex, cell) that are pending or on their way. */
int moving, contacts[2], sealedContacts[2];

/* The vertices that have not been passed over or offered as centres since the last rewind. */
byte candidates, made[2];
bit sealed[2];

hidden int v, w, c, sweep, both, byEdges, byContacts, wrong;

inline fire(vertex) {
  for (w : 0 .. N - 1) {
    moving = moving | (graph & BIT(vertex, w) -> BIT(w, cell[vertex] - 1) : 0)
  }
}

inline listCandidates() {
  for (v : 0 .. N - 1) { candidates = candidates | (ROW(graph, v) && !cell[v] -> 1 << v : 0) }
}

inline offer(vertex, renames) {
  candidates = candidates & ~(1 << vertex);
#ifdef COUNTED_CELLS
  c = (HOME(vertex) -> made[1] : N - 1 - made[0] % (N - failing));
  made[HOME(vertex)]++;
#else
  c = vertex;
  if
  :: renames && faults > 0 && !made[0] ->
     made[0] = 1;
     for (v : 0 .. N - 1) { c = (ROW(graph, v) -> c : v) }
  :: else
  fi;
#endif
  moving = moving | BIT(vertex, c)
}

inline arrive(vertex, offered) {
  moving = moving & ~BIT(vertex, offered);
  if
#ifdef DROPS_ROWS
  :: sealed[HOME(vertex)]
#else
  :: false
#endif
  :: else ->
     sealed[HOME(vertex)] = false;
     if
     :: !cell[vertex] ->
        cell[vertex] = offered + 1;
        fire(vertex);
        candidates = candidates & ~(1 << vertex)
     :: cell[vertex] == offered + 1
     :: else -> contacts[HOME(vertex)] = contacts[HOME(vertex)] | BIT(cell[vertex] - 1, offered)
     fi
  fi
}

inline seal(p) {
  for (v : 0 .. N - 1) { sealedCell[v] = (HOME(v) == p -> cell[v] : sealedCell[v]) }
  sealedContacts[p] = contacts[p];
  sealed[p] = true
}

inline lose(kept) {
  faults++;
  moving = 0;
  for (v : 0 .. N - 1) {
    cell[v] = (HOME(v) && !((kept >> v) & 1) -> 0 : cell[v]);
    sealedCell[v] = (HOME(v) -> 0 : sealedCell[v]);
    if
    :: cell[v] -> fire(v)
    :: else
    fi
  }
#ifdef OFFERS_ONCE
  c = candidates | ((1 << failing) - 1);
  listCandidates();
  candidates = candidates & c;
#else
  listCandidates();
#endif
  contacts[1] = 0; sealedContacts[1] = 0; made[1] = 0; sealed[1] = false
}

/* Adds to the set all that the pairs connect to it. */
inline spread(set, pairs) {
  for (sweep : 1 .. N) {
    for (c : 0 .. N * N - 1) {
      both = (1 << (c / N)) | (1 << (c % N));
      set = (((pairs) & (1 << c)) && (set & both) -> set | both : set)
    }
  }
}

inline judge() {
  wrong = false;
  for (v : 0 .. N - 1) {
    byEdges = 1 << v;
    byContacts = (1 << sealedCell[v]) >> 1;
    spread(byEdges, graph);
    spread(byContacts, sealedContacts[0] | sealedContacts[1]);
    for (w : 0 .. N - 1) {
      wrong = wrong || (HAS_EDGE(v) && ((byEdges >> w) & 1) != (((byContacts << 1) >> sealedCell[w]) & 1))
    }
  }
  assert(!wrong)
}

#define ARRIVAL(vertex, offered) :: d_step { moving & BIT(vertex, offered) -> arrive(vertex, offered) }
#define AT(vertex) \
  ARRIVAL(vertex, 0) ARRIVAL(vertex, 1) ARRIVAL(vertex, 2) ARRIVAL(vertex, 3) \
  :: d_step { candidates & (1 << vertex) -> offer(vertex, false) } \
  :: d_step { candidates & (1 << vertex) -> offer(vertex, true) }
#define FAULT(kept) :: d_step { faults < FAULTS && kept < (1 << failing) -> lose(kept) }
#define AT_FIXPOINT (moving == 0 && candidates == 0)

init {
  atomic {
    select (failing : 0 .. N * N - 1); graph = 1 << failing;
    select (failing : 0 .. N * N - 1); graph = graph | (1 << failing);
    select (failing : 0 .. N * N - 1); graph = graph | (1 << failing);
    select (failing : 1 .. N - 1);
    d_step { listCandidates(); skip }
  }
end:
  do
  AT(0) AT(1) AT(2) AT(3)
  FAULT(0) FAULT(1) FAULT(2) FAULT(3) FAULT(4) FAULT(5) FAULT(6) FAULT(7)
  :: d_step { AT_FIXPOINT && !sealed[0] -> seal(0) }
  :: d_step { AT_FIXPOINT && !sealed[1] -> seal(1) }
  :: AT_FIXPOINT && sealed[0] && sealed[1] ->
     d_step { judge() }
#ifdef NEVER_FINISHES
     assert(faults < FAULTS);
#endif
     break
  od
}

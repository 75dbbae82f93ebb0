/*
 * Checkpoints of one vertex in a UnionFindStore, whose stream may be cut short anywhere.
 *
 * The vertex is offered itself and four parents, in any order and with repeats. It keeps the
 * latest, and makes a pair of that and any other. Meanwhile checkpoints follow each other: the
 * parent if it has changed, the pairs so far one at a time, and the end. The backup restores each
 * section at once, so every state here is one in which it could take over. The claim: the backup's
 * parent and pairs connect every parent that was offered before its last whole checkpoint began.
 * Those are the offers that recovery does not repeat.
 *
 *     spin -run -DSAFETY -m100000 parents.pml
 *
 * Defined before -run, each of these must break the claim:
 *     -DREPLACES_AT_ONCE   a new parent is restored without waiting for the checkpoint's end
 *     -DPAIRS_CUT_EARLY    a checkpoint takes only the pairs that were made before it began
 */

#define SELF 1
#define LAST 5
#define NONE 0

/* A set of vertices has a bit for each, and so is a pair. */
#define BIT(vertex) (1 << vertex)

byte parent, offers, pair[6], pairs;
bit dirty;
byte due, pairsDue;
byte savedParent, replacement, savedPairs, covered;

hidden byte other, made, at, linked, sweep;

inline offer(vertex) {
  offers = offers | (vertex == SELF -> 0 : BIT(vertex));
  other = (vertex < parent -> vertex : parent);
  if
  :: vertex > parent -> parent = vertex; dirty = true
  :: else
  fi;
  made = (other > SELF && other != parent -> BIT(other) | BIT(parent) : 0);
  for (at : 0 .. 5) { made = (pair[at] == made -> 0 : made) }
  if
  :: made -> pair[pairs] = made; pairs++
  :: else
  fi
}

inline check() {
  linked = BIT(savedParent);
  for (sweep : 1 .. LAST) {
    for (at : 0 .. 5) {
      linked = (at < savedPairs && (linked & pair[at]) -> linked | pair[at] : linked)
    }
  }
  assert((covered & linked) == covered)
}

inline saveParent() {
  if
  :: !dirty
#ifdef REPLACES_AT_ONCE
  :: else -> savedParent = parent
#else
  :: dirty && savedParent <= SELF -> savedParent = parent
  :: else -> replacement = parent
#endif
  fi;
  dirty = false
}

active proctype merging() {
  do
  :: d_step { offer(1) }
  :: d_step { offer(2) }
  :: d_step { offer(3) }
  :: d_step { offer(4) }
  :: d_step { offer(5) }
  od
}

active proctype saving() {
  do
  :: d_step { due = offers; pairsDue = pairs }
     d_step { saveParent(); check() }
#ifndef PAIRS_CUT_EARLY
     pairsDue = pairs;
#endif
     do
     :: d_step { savedPairs < pairsDue -> savedPairs++; check() }
     :: else -> break
     od;
     savedParent = (replacement == NONE -> savedParent : replacement);
     d_step { replacement = NONE; check() }
     d_step { covered = due; check() }
  od
}

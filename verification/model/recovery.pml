/*
 * Termination and recovery of one stage, small enough to check every interleaving.
 *
 * Two partitions derive four facts. Fact 0 is input; fact 3 is reached through an exchange:
 *
 *     fact 0 (partition 1) -> fact 1 (partition 0) -> fact 2 (partition 1)
 *                                                  -> passing row (partition 1) -> fact 3 (partition 0)
 *
 * Checkpoints are cut at any time. Up to FAULTS times a new epoch begins, in which each partition
 * keeps its state, falls back to its checkpoint, or has nothing, and hears of the rewind in its own
 * time. (Workers that go on in the old epoch for a while meet only each other, so that is the same
 * as a later fault.) The claim is the assertion in Conductor: when the stage is declared finished,
 * every fact is there.
 *
 * Fact 1's firing is long: it leaves a mark between its two messages, and is resumed from there.
 * The search for a checkpoint needs no steps of its own. It is a run of epochs without a rewind, in
 * each of which a partition has a checkpoint of any age, or nothing.
 *
 * A partition that has ever fallen back is behind. A fact whose consequences all the others cover is
 * swept: it fires again only for those behind, and keeps that mark through later rewinds. The passing
 * row may lead anywhere, so it is always sent.
 *
 * With -DPLANNED_MOVES, firing may also pause as a generation is announced, and resume at any time.
 * Once the last generation has drained, and a partition's checkpoint covers it, that partition may
 * move. The second claim is that the rewind of such an epoch undoes no firing.
 *
 * Left out: consensus (commits are atomic), credit, hubs, merged columns and snapshots. The
 * simulator covers those.
 *
 *     spin -run -DSAFETY -m100000 recovery.pml
 *
 * Defined before -run, each of these must break the claim:
 *     -DONE_WAVE         finish after a single quiet wave
 *     -DNO_HISTORY       an old state ignores the rewinds that it missed
 *     -DNO_REFIRE        survivors do not fire again
 *     -DNO_DRAIN         a generation is covered as soon as the next is announced
 *     -DMARKS_STAY       a rewind leaves a firing's mark alone
 *     -DSWEEPS_ALL       facts whose consequences may have been in transit are only swept too
 *     -DBEHIND_FOR_ONE   a partition is behind only in the epoch in which it fell back
 *     -DNEVER_FINISHES   claims that the stage cannot finish after the last fault, to show that it can
 *
 * And each of these must break the second claim:
 *     -DMOVES_UNSAVED    a move does not wait for the checkpoint
 *     -DFIRES_ON         a move drains a generation, but firing goes on in the next
 */

#if defined(MOVES_UNSAVED) || defined(FIRES_ON)
#define PLANNED_MOVES
#endif

#ifndef FAULTS
#define FAULTS 2
#endif

#define PARTITIONS 2
#define FACTS 4
#define PASSING 4
#define MESSAGES 5
#define HOME(m) (m == 1 || m == 3 -> 0 : 1)

/* A fact is absent, pending, or stamped with a generation. Each attempt has two generations. */
#define ABSENT 0
#define PENDING 255
#define NOTHING 0
#define EVERYTHING 254
#define FIRST(attempt) (2 * (attempt) + 1)
#define MIN(a, b) ((a) < (b) -> (a) : (b))

byte fact[FACTS], covers[PARTITIONS], attempt[PARTITIONS];
byte savedFact[FACTS], savedCovers[PARTITIONS], savedAttempt[PARTITIONS];

/* The generation in which the first half of fact 1's firing ended, or ABSENT. */
byte mark, savedMark;

/* A bit for each fact that is swept, and for each partition that has fallen back. */
byte swept, savedSwept, restored;
#define FACTS_OF(p) (p == 0 -> 10 : 5)
#define WANTS(m, f) ((swept >> f & 1) == 0 || (behind >> HOME(m) & 1) == 1)

/* Committed. An epoch in which the stage gets as far as a rewind is an attempt. */
byte epoch, attempts = 1, rewoundEpoch;
byte rewindPoint[FAULTS + 1], ahead, behind;

/* Each worker's, for one epoch. Its generation is 0 until it has undergone the epoch's rewind. */
byte generation[PARTITIONS];
short balance[PARTITIONS], olderBalance[PARTITIONS];
byte traffic[PARTITIONS], olderTraffic[PARTITIONS];

/* At most one of each message is on its way in an epoch. Generation 0 means none. */
byte messageGeneration[MESSAGES];

/* The conductor wants a pause, a worker has heard of it, and this epoch was begun by a move. */
bit pausing, paused[PARTITIONS], planned;

hidden byte point, known;
byte i;

inline count(p, stamp, sign) {
  balance[p] = balance[p] + sign;
  traffic[p]++;
  if
  :: stamp == FIRST(attempt[p]) -> olderBalance[p] = olderBalance[p] + sign; olderTraffic[p]++
  :: else
  fi
}

inline send(p, m, stamp) {
  messageGeneration[m] = stamp;
  count(p, stamp, 1)
}

inline sendFrom(p, f, m) {
  if
  :: WANTS(m, f) -> send(p, m, generation[p])
  :: else
  fi
}

/* Sets point to the earliest rewind that the partition has not undergone. */
inline missedPoint(p) {
  point = EVERYTHING;
#ifdef NO_HISTORY
  if
  :: rewoundEpoch == epoch -> point = rewindPoint[attempts - 1]
  :: else
  fi
#else
  for (i : attempt[p] + 1 .. attempts - 1) { point = MIN(point, rewindPoint[i]) }; i = 0
#endif
}

#define forFactsOf(p, array, value) \
  for (i : 0 .. FACTS - 1) { array[i] = (HOME(i) == p -> value : array[i]) }; i = 0

/* Runs with no move are left to the search without -DPLANNED_MOVES. */
#ifdef PLANNED_MOVES
#define MAY_FAIL (planned || epoch < FAULTS - 1)
#else
#define MAY_FAIL true
#endif

#define DRAINED(covered) (covered >= FIRST(attempts - 1))
#ifdef MOVES_UNSAVED
#define MAY_MOVE(p) (pausing && DRAINED(covers[0]) && DRAINED(covers[1]))
#else
#define MAY_MOVE(p) (pausing && DRAINED(savedCovers[p]) && DRAINED(covers[1 - p]))
#endif

/* In a planned epoch, only a partition that may move falls back, and only to its checkpoint. */
inline enterEpoch(p, moves) {
  if
  :: !moves
  :: moves || !planned ->
     forFactsOf(p, fact, savedFact[i]); covers[p] = savedCovers[p]; attempt[p] = savedAttempt[p];
     mark = (HOME(1) == p -> savedMark : mark);
     swept = swept & ~FACTS_OF(p) | savedSwept & FACTS_OF(p); restored = restored | 1 << p
  :: !planned ->
     forFactsOf(p, fact, (i == 0 -> PENDING : ABSENT)); covers[p] = NOTHING; attempt[p] = 0;
     mark = (HOME(1) == p -> ABSENT : mark);
     swept = swept & ~FACTS_OF(p); restored = restored | 1 << p
  fi;
  generation[p] = 0; paused[p] = 0;
  balance[p] = 0; olderBalance[p] = 0; traffic[p] = 0; olderTraffic[p] = 0
}

#define RUNNING(p) (generation[p] != 0)
#define MAY_FIRE(p, f) (RUNNING(p) && !paused[p] && HOME(f) == p && fact[f] == PENDING)
#define ARRIVED(p, m) (RUNNING(p) && HOME(m) == p && messageGeneration[m] != 0)

inline merge(p, f) {
  count(p, messageGeneration[f], -1);
  messageGeneration[f] = 0;
  fact[f] = (fact[f] == ABSENT -> PENDING : fact[f])
}

proctype Worker(byte p) {
end:
  do
  :: d_step { MAY_FIRE(p, 0) -> sendFrom(p, 0, 1); fact[0] = generation[p] }
  :: d_step { MAY_FIRE(p, 1) && mark == ABSENT -> sendFrom(p, 1, 2); mark = generation[p] }
  :: d_step {
       MAY_FIRE(p, 1) && mark != ABSENT -> send(p, PASSING, generation[p]); fact[1] = generation[p]
     }
  :: d_step { ARRIVED(p, 1) -> merge(p, 1) }
  :: d_step { ARRIVED(p, 2) -> merge(p, 2); fact[2] = FIRST(0) }
  :: d_step { ARRIVED(p, 3) -> merge(p, 3); fact[3] = FIRST(0) }
  :: d_step {
       ARRIVED(p, PASSING) ->
       point = MIN(messageGeneration[PASSING], generation[p]);
       send(p, 3, point);
       count(p, messageGeneration[PASSING], -1);
       messageGeneration[PASSING] = 0
     }
  :: d_step {
       /* Cut a checkpoint, even before the rewind, if a fault can still come to use it. */
       covers[p] > savedCovers[p] && epoch < FAULTS ->
       forFactsOf(p, savedFact, fact[i]);
       savedCovers[p] = covers[p]; savedAttempt[p] = attempt[p];
       savedSwept = savedSwept & ~FACTS_OF(p) | swept & FACTS_OF(p);
       savedMark = (HOME(1) == p -> mark : savedMark)
     }
  :: d_step {
       /* Undergo the rewind. Facts 2 and 3 have no consequences, so they need no firing. */
       !RUNNING(p) && rewoundEpoch == epoch ->
       missedPoint(p);
       assert(!planned || fact[1 - p] <= point || fact[1 - p] == PENDING);
       assert(!planned || HOME(1) != p || mark <= point);
       known = ahead;
       for (i : attempt[p] + 1 .. attempts - 2) { known = MIN(known, rewindPoint[i]) }; i = 0;
#ifdef SWEEPS_ALL
       known = EVERYTHING;
#endif
       swept = (fact[1 - p] > point && fact[1 - p] <= known -> swept | 1 << (1 - p) : swept);
#ifndef NO_REFIRE
       forFactsOf(p, fact, (i < 2 && fact[i] > point -> PENDING : fact[i]));
#endif
#ifndef MARKS_STAY
       mark = (HOME(1) == p && mark > point -> ABSENT : mark);
#endif
       covers[p] = MIN(covers[p], point);
       attempt[p] = attempts - 1;
       generation[p] = FIRST(attempt[p])
     }
  od
}

active proctype Conductor() {
  byte myEpoch, announced = FIRST(0), drained, least, leastKept;
  bit idle, order, visits;
  short sum, olderSum;
  /* Sent plus received. With a balance of zero, equal totals are equal counts. 255: not quiet. */
  byte total, olderTotal, quiet = 255, olderQuiet = 255;

wave:
  atomic {
    idle = true; sum = 0; olderSum = 0; total = 0; olderTotal = 0; least = EVERYTHING; visits = 0;
    leastKept = EVERYTHING;
    if
    :: myEpoch != epoch -> myEpoch = epoch; announced = 0; drained = 0; quiet = 255; olderQuiet = 255
    :: else
    fi;
    select (order : 0 .. 1)
  }
visit:
  atomic {
    if
    :: myEpoch != epoch -> goto wave
    :: myEpoch == epoch && announced == 0 ->
       d_step {
         missedPoint(order); point = MIN(covers[order], point); least = MIN(least, point);
         leastKept = ((restored >> order & 1) == 0 -> MIN(leastKept, point) : leastKept)
       }
    :: myEpoch == epoch && announced != 0 && RUNNING(order) ->
       generation[order] = announced;
#ifndef FIRES_ON
       paused[order] = pausing;
#endif
       covers[order] = (drained > covers[order] -> drained : covers[order]);
       idle = idle && fact[1 - order] != PENDING;
       sum = sum + balance[order]; olderSum = olderSum + olderBalance[order];
       total = total + traffic[order]; olderTotal = olderTotal + olderTraffic[order]
    fi;
    if
    :: visits == 0 -> visits = 1; order = 1 - order; goto visit
    :: else
    fi
  }
  atomic {
    if
    :: myEpoch != epoch
    :: myEpoch == epoch && announced == 0 ->
       behind = restored; ahead = (leastKept == EVERYTHING -> least : leastKept);
       rewindPoint[attempts] = least; announced = FIRST(attempts); attempts++; rewoundEpoch = epoch
    :: myEpoch == epoch && announced != 0 ->
#ifdef ONE_WAVE
       quiet = total;
#endif
       if
       :: idle && sum == 0 && total == quiet ->
          assert(fact[1] != ABSENT && fact[2] != ABSENT && fact[3] != ABSENT);
#ifdef NEVER_FINISHES
          assert(epoch < FAULTS)
#endif
       :: else
       fi;
       quiet = (idle && sum == 0 -> total : 255);
       if
       :: announced == FIRST(attempts - 1) && epoch < FAULTS -> announced++
#ifdef PLANNED_MOVES
       :: announced == FIRST(attempts - 1) && epoch < FAULTS -> announced++; pausing = 1
#endif
       :: announced == FIRST(attempts - 1)
       :: else ->
#ifdef NO_DRAIN
          olderSum = 0; olderQuiet = olderTotal;
#endif
          drained = (olderSum == 0 && olderTotal == olderQuiet -> announced - 1 : drained);
          olderQuiet = (olderSum == 0 -> olderTotal : 255)
       fi
    fi;
    idle = true; sum = 0; olderSum = 0; total = 0; olderTotal = 0; least = 0; visits = 0; order = 0;
    leastKept = 0
  }
  goto wave
}

init {
  byte moving;
  atomic {
    fact[0] = PENDING; savedFact[0] = PENDING;
    generation[0] = FIRST(0); generation[1] = FIRST(0);
    run Worker(0); run Worker(1)
  }
end:
  do
  :: atomic {
       if
       :: epoch < FAULTS && MAY_FAIL -> planned = 0; moving = PARTITIONS
       :: epoch < FAULTS && MAY_MOVE(0) -> planned = 1; moving = 0
       :: epoch < FAULTS && MAY_MOVE(1) -> planned = 1; moving = 1
       fi;
       epoch++;
       pausing = 0;
#ifdef BEHIND_FOR_ONE
       restored = 0;
#endif
       for (i : 0 .. MESSAGES - 1) { messageGeneration[i] = 0 }
       enterEpoch(0, (moving == 0)); enterEpoch(1, (moving == 1)); moving = 0;
       /* No checkpoint is read after the last fault, so states that differ only in those are one. */
       if
       :: epoch == FAULTS ->
          for (i : 0 .. FACTS - 1) { savedFact[i] = 0; savedCovers[i % 2] = 0; savedAttempt[i % 2] = 0 };
          i = 0; savedMark = 0; savedSwept = 0
       :: else
       fi
     }
  :: atomic { pausing -> pausing = 0 }
  od
}

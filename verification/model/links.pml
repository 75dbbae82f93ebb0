/*
 * One link of facts, through connections that break, to a receiver that may restart or be evicted.
 *
 * The sender numbers its frames, and retains them until a receipt comes. A new connection names the
 * stream that it has, and the listener answers with a stream and its count. A connection that the
 * sender has left may go on delivering, and receipts may be stale. The sender may let retained
 * frames go at any time, as it does when memory is short.
 *
 * The claims: no frame is delivered twice, and once the sender awaits nothing, each was delivered
 * or a loss has been reported since it was sent. No loss is reported unless a frame was let go, the
 * receiver restarted or was evicted, or a dial that the sender had left came late and displaced its
 * stream. No frame is written again after an eviction. So a resumed link is only a slow one, which
 * recovery.pml allows.
 *
 *     spin -run -DSAFETY -m100000 links.pml
 *
 * Defined before -run, each of these must break a claim:
 *     -DNO_FENCE          a connection that was replaced may still deliver (a duplicate)
 *     -DFROM_RECEIPT      the sender goes on from its last receipt, not the answer (a duplicate)
 *     -DANY_STREAM        the sender takes a restarted receiver's count for its own (a duplicate)
 *     -DTRUSTS_WRITES     the sender takes what it has written to have arrived (a missing frame)
 *     -DIGNORES_GAPS      frames that were let go are skipped unreported (a missing frame)
 *     -DOUTLIVES_EVICTION an eviction only closes the connection
 *     -DNEVER_RESUMES     claims that no frame is delivered after having been written twice
 */

#define FRAMES 3
#define DIALS 3
#define NONE DIALS
#define BIT(frame) (1 << (frame))
#define BELOW(frame) (BIT(frame) - 1)

/* The sender. Frame `base` has number 0, frames below `next` are written, and those from `kept` on
   are retained. */
byte stream, base, receipt, kept, next, current = NONE, dials;
bit open;

/* The connections. Each carries the frames from `head` to before `tail`. */
mtype = { ASKING, ANSWERED, FLOWING };
mtype phase[DIALS];
byte named[DIALS], answer[DIALS], head[DIALS], tail[DIALS];

/* The receiver. `named` becomes the stream that it gave a connection. */
byte known, streams, count[DIALS + 1], owner[DIALS + 1];
byte toldStream, told;

/* What has happened, as sets of frames. */
byte delivered, reported, written, repeated, barred;
bit duplicated, missing, needless, restarted, evicted, letGo, displaced;

#define AWAITS (base + receipt < next)
#define MISSING (next == FRAMES && !AWAITS && (delivered | reported) != BELOW(FRAMES))

inline report() {
  reported = reported | BELOW(next);
  needless = needless || !(restarted || evicted || letGo || displaced)
}

inline confirm(ofStream, frames) {
  if
  :: ofStream == stream && frames >= receipt && base + frames <= next ->
     receipt = frames;
     kept = (kept < base + receipt -> base + receipt : kept)
  :: else
  fi
}

inline resume() {
#ifdef ANY_STREAM
  stream = named[current];
  receipt = answer[current];
#endif
#ifndef FROM_RECEIPT
  confirm(named[current], answer[current]);
#endif
  if
#ifdef TRUSTS_WRITES
  :: named[current] == stream
#else
  :: named[current] == stream && kept == base + receipt -> next = kept
#endif
#ifdef IGNORES_GAPS
  :: named[current] == stream && kept > base + receipt -> next = kept
#endif
  :: else ->
     if
     :: AWAITS -> report()
     :: else
     fi
  fi;
  stream = named[current];
  receipt = answer[current];
  kept = next;
  base = next - receipt;
  head[current] = next;
  tail[current] = next;
  phase[current] = FLOWING;
  open = true
}

inline listen(c) {
  if
  :: named[c] != known || known == 0 ->
     displaced = displaced || (c != current && known != 0);
     streams++;
     known = streams
  :: else
  fi;
  named[c] = known;
  owner[known] = c;
  answer[c] = count[known];
  phase[c] = ANSWERED
}

inline deliver(c) {
  if
#ifndef NO_FENCE
  :: owner[named[c]] != c
#endif
  :: else ->
     duplicated = duplicated || (delivered & BIT(head[c])) != 0;
     delivered = delivered | BIT(head[c]);
     count[named[c]]++
  fi;
  head[c]++
}

inline hangUp() {
  current = NONE;
  open = false
}

#define EACH(c) \
  :: d_step { phase[c] == ASKING -> listen(c) } \
  :: d_step { phase[c] == FLOWING && head[c] < tail[c] -> deliver(c) }

active proctype link() {
  byte c;
end:
  do
  :: d_step {
       current == NONE && dials < DIALS ->
       current = dials; dials++; named[current] = stream; phase[current] = ASKING
     }
  :: d_step { current != NONE && phase[current] == ANSWERED -> resume() }
  :: d_step {
       open && next < FRAMES ->
       assert((barred & BIT(next)) == 0);
       repeated = repeated | (written & BIT(next));
       written = written | BIT(next);
       next++; tail[current]++
     }
  :: d_step { current != NONE -> hangUp() }
  :: d_step { kept < next -> kept++; letGo = true }
  :: d_step { known != 0 -> toldStream = known; told = count[known] }
  :: d_step { toldStream != 0 -> confirm(toldStream, told) }
  EACH(0)
  EACH(1)
  EACH(2)
  :: d_step {
       !restarted -> restarted = true; known = 0;
       for (c : 0 .. DIALS) { owner[c] = NONE }
       c = 0
     }
  :: d_step {
       !evicted -> evicted = true; barred = BELOW(next);
#ifndef OUTLIVES_EVICTION
       if
       :: AWAITS -> report()
       :: else
       fi;
       stream = 0; receipt = 0; base = next; kept = next;
#endif
       hangUp()
     }
  :: duplicated -> assert(!duplicated)
  :: MISSING -> missing = true; assert(!missing)
  :: needless -> assert(!needless)
#ifdef NEVER_RESUMES
  :: (repeated & delivered) != 0 -> assert(repeated == 0)
#endif
  od
}

/*
 * An overbooked link (Boosts, Exposure, Readings and LinkTimeline in waves.control.leader.leases;
 * Pacer in waves.agent.stream). leases.pml shows that the rates under the boosts never overlap.
 *
 * A second is three ticks. Two senders earn 1 a tick, or 2 while boosted, and can save up 1. Each
 * may send any part of what it has, so it may stall. The senders are alike, so only sender 0's
 * readings and boosts may be late. At any time the leader may be replaced by one that knows nothing
 * of boosts, and leases 3 a tick. That fills the budget, so two boosts together pass it.
 *
 * Checked: no second carries more than the budget.
 */
#define BUDGET 11
#define SAVED 1
#define MUCH 9              /* no boost fits beside this, so any more means the same */
#define OLDEST 2            /* a reading that is older is of no use */

#ifdef NO_CLEARANCE
#define CLEARANCE 0
#else
#define CLEARANCE 2
#endif

typedef Sender {
  byte saved, boostLeft;
  byte unread;              /* sent since its last reading */
  bit reading; byte readSent, readSaved, readAge;  /* a reading on its way */
  byte offerLeft;           /* a boost on its way */
  byte exposure, boostHeld  /* the leader's book */
}

Sender sender[2];
byte carried[2];            /* in the last two ticks, the later first */
byte entered[2];            /* the same by the leader's timeline */
bit deposed; byte opensIn;
hidden byte i, rate, bytes, total;

#define S sender[s]
#define less(x) x = (x > 0 -> x - 1 : 0)
#define least(a, b) ((a) < (b) -> (a) : (b))
#define coarse(x) (x > 4 -> MUCH : x)
#define most(a, b) ((a) > (b) -> (a) : (b))

/* What boosts add in the next n ticks, if sender s had one for h. */
#define boosted(n) (least(n, most(h, S.boostHeld)) + least(n, sender[1 - s].boostHeld))
#define prompt (!sender[1].reading && sender[1].offerLeft == 0)
#define exposed (sender[0].exposure + sender[1].exposure)
#define fits(before, n) ((before) + 2 * (n) + boosted(n) <= BUDGET)

proctype source(bit s) {
end:
  do
  :: d_step { !deposed && !S.reading ->
       S.reading = 1; S.readSent = S.unread; S.readSaved = S.saved; S.unread = 0 }
  :: d_step { S.reading ->
       entered[0] = least(MUCH, entered[0] + S.readSent);
#ifdef READING_DATED_BY_ARRIVAL
       S.readAge = 0;
#endif
#ifdef SAVED_TOKENS_FORGOTTEN
       S.readSaved = 0;
#endif
       if
       :: S.readAge < OLDEST -> S.exposure = S.readSaved + 2 * S.readAge
       :: else -> S.exposure = MUCH
       fi;
       S.reading = 0; S.readSent = 0; S.readSaved = 0; S.readAge = 0 }
  :: d_step { S.offerLeft > 0 -> S.boostLeft = S.offerLeft; S.offerLeft = 0 }
  od
}

proctype book(bit s; byte h) {
end:
  do
  :: d_step { !deposed && fits(most(exposed, 2 * SAVED), 3) && fits(entered[0] + exposed, 2) &&
              fits(entered[1] + entered[0] + exposed, 1) ->
       S.boostHeld = most(h, S.boostHeld); S.offerLeft = h }
  od
}

/* Sender i uses all that it has, or this much less. */
inline send(unused) {
  rate = (sender[i].boostLeft > 0 || (i == 0 && deposed && opensIn == 0) -> 2 : 1);
  bytes = sender[i].saved + rate;
  sender[i].saved = least(SAVED, unused);
  bytes = bytes - least(bytes, unused);
  total = total + bytes;
  bytes = sender[i].unread + bytes;
  sender[i].unread = (deposed -> 0 : coarse(bytes));
  bytes = sender[i].exposure + (sender[i].boostHeld > 0 -> 2 : 1);
  sender[i].exposure = (deposed -> 0 : coarse(bytes));
  sender[i].readAge = least(OLDEST, sender[i].readAge + sender[i].reading);
  less(sender[i].boostLeft); less(sender[i].boostHeld);
#ifndef BOOST_COUNTS_FROM_ARRIVAL
  less(sender[i].offerLeft);
#endif
}

inline tick(first, second) {
  total = 0;
  i = 0; send(first);
  i = 1; send(second);
  assert(carried[1] + carried[0] + total <= BUDGET);
  carried[1] = carried[0]; carried[0] = total;
  entered[1] = entered[0]; entered[0] = 0;
  less(opensIn)
}

init {
  atomic { run source(0); run source(1); run book(0, 1); run book(0, 2); run book(1, 2) }
end:
  do
  :: d_step { prompt -> tick(0, 0) }
  :: d_step { prompt -> tick(0, 1) }
  :: d_step { prompt -> tick(1, 0) }
  :: d_step { prompt -> tick(1, 1) }
  :: d_step { prompt -> tick(0, 3) }
  :: d_step { prompt -> tick(3, 0) }
  :: d_step { prompt -> tick(3, 3) }
  /* The old leases run out no sooner than the clearance after their boosts. */
  :: d_step { !deposed -> deposed = 1; opensIn = most(sender[0].boostHeld, sender[1].boostHeld) + CLEARANCE }
  od
}

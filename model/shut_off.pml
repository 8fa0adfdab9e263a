/*
 * One shut-off libvirt guest that moves between two hosts, over several attempts (ShutOffDeparture, ShutOffArrival and
 * Bar in waves.agent.libvirt). The attempt is the one that switchover.pml checks, so the log is kept simple here: a
 * report may be logged at any later time, and an agent may act on an outcome at any later time.
 *
 * No QEMU holds the guest, so only a bar in its stored definition keeps its owner from starting it. At any step the
 * owner may start it wherever libvirt allows that, write, stop it, or edit its definition on the host that the log
 * names. Agents and daemons die, and hosts lose power. A power cut may undo whatever was not synced, and a host that
 * boots starts the guest if it can, as autostart would.
 *
 * With SAVED, the owner may also save the guest. libvirt restores a saved image whatever the stored definition says,
 * so the image has a fence of its own.
 *
 * With RESTORE, the log forgets a commit. The source may then have the guest back only if the destination proves
 * that it has never lifted its bar.
 *
 * Checked: at most one host can start the guest, and that host has the newest data; no edit is lost; no agent drops
 * the only copy; and when all is quiet the guest can be started on the host that the log names.
 */
#define SOURCE 0
#define DESTINATION 1

mtype = { UNDECIDED, ABORTED, COMMITTED, LANDED };
mtype = { ASSIGNED, COPYING, BARRING, BARRED, FENCED, SYNCED, SENT, READY, FAILED, STORED, PLACED, WHOLE, DONE };

/* A host's files. A bar or a fence is 1 + the attempt that put it there. */
typedef Files { bit defined; byte bar; bit saved; byte fence; bit ordered; bit newest; bit newestEdit }
typedef Attempt {
  bit from;
  mtype outcome = UNDECIDED;
  mtype step[2] = ASSIGNED;
  bit written;            /* the source's files have changed since the copy began */
  bit editedSinceRead;    /* its definition has changed since the agent last read it */
  bit withImage; bit saidReady; bit settled[2]
}

Files now[2], durable[2];
bit running[2];
Attempt attempt[ATTEMPTS];
byte admitted, owner, faults;
hidden byte i;

#define A attempt[a]
#define here (A.from ^ s)
#define there (1 - here)
#define STEP A.step[s]
#define barred (now[here].bar == a + 1)
#define own (barred || now[here].fence == a + 1)
#define atRest (admitted == 0 || (attempt[admitted - 1].settled[0] && attempt[admitted - 1].settled[1]))
#define canStart(h) (now[h].defined && (now[h].saved -> !now[h].fence : !now[h].bar))
#define canRun(h) (running[h] || canStart(h))

inline copyFiles(to, was) {
  to.defined = was.defined; to.bar = was.bar; to.saved = was.saved; to.fence = was.fence;
  to.ordered = was.ordered; to.newest = was.newest; to.newestEdit = was.newestEdit
}

inline sync(h) { copyFiles(durable[h], now[h]) }

inline drop(h) {
  assert(!running[h]);
  assert(!now[h].newest || (durable[1 - h].newest && durable[1 - h].defined));
  assert(!now[h].newestEdit || durable[1 - h].newestEdit);
  now[h].defined = 0; now[h].bar = 0; now[h].saved = 0; now[h].fence = 0;
  now[h].ordered = 0; now[h].newest = 0; now[h].newestEdit = 0; sync(h)
}

/* A guest that starts writes at once, and libvirt deletes the image that it has restored. */
inline start(h) {
  assert(now[h].newest && !canRun(1 - h));
  /* An arrival that still looks barred never has its first start, since its agent takes it for stopped. */
  assert(!(now[h].ordered && now[h].bar && now[1 - h].newest));
  running[h] = 1; now[h].saved = 0; durable[h].saved = 0; durable[h].fence = 0;
  now[1 - h].newest = 0; durable[1 - h].newest = 0;
  if :: admitted > 0 && attempt[admitted - 1].from == h -> attempt[admitted - 1].written = 1 :: else fi
}

#ifdef TRUST_A_GUEST_THAT_IS_OFF
#define unchanged (!running[here])
#else
#define unchanged (!running[here] && !A.written)
#endif
#ifdef LOOK_ONLY_BEFORE_THE_BAR
#define stillUnchanged 1
#else
#define stillUnchanged unchanged
#endif

proctype source(byte a) {
  bit s = SOURCE;
end:
  do
  :: d_step { a < admitted && STEP == ASSIGNED ->
       A.written = 0; A.withImage = now[here].saved; STEP = (running[here] -> FAILED : COPYING) }
  :: d_step { STEP == COPYING && A.outcome == UNDECIDED && A.step[DESTINATION] == STORED && unchanged ->
       A.editedSinceRead = 0; STEP = BARRING }
  :: d_step { STEP == BARRING ->
#ifdef BAR_BY_REDEFINING
       assert(!A.editedSinceRead);
#endif
       now[here].bar = a + 1; STEP = BARRED }
  :: d_step { STEP == BARRED ->
#ifndef NO_FENCE_IN_THE_IMAGE
       now[here].fence = (now[here].saved -> a + 1 : 0);
#endif
       STEP = FENCED }
  :: d_step { STEP == FENCED ->
#ifndef UNSYNCED_BAR
       sync(here);
#endif
       STEP = SYNCED }
  :: d_step { STEP == SYNCED && stillUnchanged -> A.editedSinceRead = 0; STEP = SENT }
  :: d_step { STEP == SENT && A.step[DESTINATION] == WHOLE && !A.editedSinceRead -> STEP = READY; A.saidReady = 1 }
  /* Until it is READY, the source gives up by itself for any trouble. */
  :: d_step { a < admitted && STEP != READY && STEP != FAILED && STEP != DONE && !A.saidReady -> STEP = FAILED }
  :: d_step { STEP == READY && A.outcome == ABORTED -> STEP = FAILED }
  :: d_step { STEP == FAILED && barred -> now[here].bar = 0 }
  :: d_step { STEP == FAILED && !barred && own -> sync(here); now[here].fence = 0 }
  :: d_step { STEP == FAILED && !own && A.outcome == ABORTED -> sync(here); STEP = DONE }
  :: d_step { STEP == READY && A.outcome == LANDED ->
#ifndef NO_LATE_EDITS
       /* The edit follows the guest, or is kept as a file if the destination has one of its own. */
       now[there].newestEdit = now[there].newestEdit || now[here].newestEdit;
       durable[there].newestEdit = now[there].newestEdit;
#endif
       drop(here); STEP = DONE }
  od
}

proctype destination(byte a) {
  bit s = DESTINATION;
end:
  do
  :: d_step { a < admitted && STEP == ASSIGNED && A.outcome == UNDECIDED && !now[here].defined ->
       now[here].defined = 1; now[here].bar = a + 1; STEP = STORED }
  /* The last bytes may land late, after the source has given up and its owner has gone on. */
  :: d_step { STEP == STORED && A.step[SOURCE] == SENT ->
       now[here].newest = !A.written; now[here].newestEdit = !A.editedSinceRead;
       now[here].saved = A.withImage;
#ifndef NO_FENCE_IN_THE_IMAGE
       now[here].fence = (A.withImage -> a + 1 : 0);
#endif
       STEP = PLACED }
  :: d_step { STEP == PLACED ->
#ifndef CONFIRM_BEFORE_SYNC
       sync(here);
#endif
       STEP = WHOLE }
  :: d_step { STEP != DONE && A.outcome == COMMITTED && own && !now[here].ordered -> now[here].ordered = 1;
#ifndef UNSYNCED_ORDER
       sync(here)
#endif
     }
#ifdef FENCE_LIFTED_FIRST
  :: d_step { STEP != DONE && A.outcome == COMMITTED && now[here].ordered && now[here].fence -> now[here].fence = 0 }
#endif
  :: d_step { STEP != DONE && A.outcome == COMMITTED && now[here].ordered && barred -> now[here].bar = 0 }
  :: d_step { STEP != DONE && A.outcome == COMMITTED && now[here].ordered && !barred && own ->
       sync(here); now[here].fence = 0 }
  :: d_step { STEP != DONE && A.outcome == COMMITTED && now[here].defined && !own ->
       now[here].ordered = 0; sync(here); STEP = DONE }
  :: d_step { STEP != DONE && A.outcome == ABORTED ->
#if defined(RESTORE) && !defined(DROP_AN_EDITED_ARRIVAL)
       /* Its owner may have edited it under a commit that is forgotten, so it is kept as a file. */
       now[here].newestEdit = 0;
#endif
       if :: own -> drop(here) :: else -> sync(here) fi; STEP = DONE }
  od
}

proctype ledger(byte a) {
end:
  do
  :: d_step { a == admitted && atRest -> A.from = owner; admitted++ }
  :: d_step { a < admitted && A.outcome == UNDECIDED -> A.outcome = ABORTED }
  :: d_step { A.outcome == UNDECIDED && A.saidReady -> A.outcome = COMMITTED; owner = 1 - A.from }
#ifdef RESTORE
  :: d_step { faults < FAULTS && A.outcome == COMMITTED && now[owner].bar == a + 1 && !now[owner].ordered ->
       faults++; A.outcome = ABORTED; owner = A.from }
#endif
  :: d_step { !A.settled[SOURCE] && A.step[SOURCE] == DONE -> A.settled[SOURCE] = 1 }
  :: d_step { !A.settled[DESTINATION] && A.step[DESTINATION] == DONE ->
       A.settled[DESTINATION] = 1; if :: A.outcome == COMMITTED -> A.outcome = LANDED :: else fi }
  od
}

/* A new agent joins, which aborts what is undecided. It knows only what the definition says. */
inline restart(h) {
  faults++;
  for (i : 0 .. admitted - 1) {
    if
    :: attempt[i].step[attempt[i].from ^ h] != DONE ->
       if :: attempt[i].outcome == UNDECIDED -> attempt[i].outcome = ABORTED :: else fi;
       attempt[i].step[attempt[i].from ^ h] = (attempt[i].from == h -> READY : ASSIGNED)
    :: else
    fi
  };
  skip
}

inline disturb(h) {
  if
  :: d_step { !running[h] && canStart(h) -> start(h) }
  :: d_step { running[h] -> running[h] = 0 }
#ifdef SAVED
  :: d_step { running[h] -> running[h] = 0; now[h].saved = 1; durable[h].saved = 1 }
#endif
  /* An edit at the source that has yet to follow the guest is superseded by one at the destination. */
  :: d_step { now[h].defined && (h == owner || (!atRest && attempt[admitted - 1].from == h)) ->
       now[h].newestEdit = 1; durable[h].newestEdit = 1; now[1 - h].newestEdit = 0; durable[1 - h].newestEdit = 0;
       if :: admitted > 0 && attempt[admitted - 1].from == h -> attempt[admitted - 1].editedSinceRead = 1 :: else fi }
  :: d_step { faults < FAULTS -> restart(h) }
  :: d_step { faults < FAULTS -> running[h] = 0; copyFiles(now[h], durable[h]); restart(h) }
  :: d_step { sync(h) }
  fi
}

init {
  atomic {
    now[0].defined = 1; now[0].newest = 1; now[0].newestEdit = 1; sync(0);
    byte a;
    for (a : 0 .. ATTEMPTS - 1) { run source(a); run destination(a); run ledger(a) }
  }
  do
  :: atomic { disturb(0) }
  :: atomic { disturb(1) }
  :: break
  od;
  timeout;
  assert(atRest && canRun(owner) && now[owner].newest && !now[1 - owner].defined)
}

/*
 * One VM switching between two hosts, over several attempts (Source, Destination and Sides in
 * waves.control.host; MoveRecords and HostRecords in waves.control.ledger).
 *
 * The log is one sequence, as restart.pml shows it to be. Whatever an agent has once reported may be
 * logged at any later time, and whatever the log has once said may reach an agent at any later time.
 * That covers lost, late and repeated messages, and every change of leader. Agents restart, timeouts
 * fire at any moment, and a destination's hypervisor may lose its copy.
 *
 * With LIBVIRT (waves.agent.libvirt), a daemon's death counts as its agent's restart. Either kills a
 * copy that Finish has not reached, even after the commit, and until Perform has returned libvirt may
 * resume the source by itself. A mark on the destination proves that a copy never ran. No guest may
 * then be in doubt unless its QEMU died.
 *
 * With UPSETS, a hypervisor may refuse a resume, and a destination may lose power and be declared off.
 * At any step the guest may be paused by its owner, or end and be booted on either host as a namesake.
 * The operator resolves a doubt only if the source's copy is still the latest, and else ends that copy.
 *
 * With DEPUTY (waves.agent.Deputy), a stop puts out a ticket, which the source must take to be READY.
 * The deputy may take it at any moment, since it cannot tell a dead agent from a slow one. It then
 * attaches as a new agent would, looks at the copy, and resumes it, with any delay between those steps.
 *
 * With RESTORE (waves.control.ledger.Eras, waves.control.leader.Doubt), for one attempt, the log goes back to
 * any earlier moment of it. Both agents start over, and touch no copy while the outcome is doubted.
 *
 * With DISKS (waves.agent.disk), each host has its own image, so no file lock keeps a second copy from
 * running. The destination's image is a seed, which lacks only the writes that the source has tracked.
 * A last round follows the final copy, and a flush follows that. An agent's death loses what is unflushed.
 * The source's memory and image still fit each other after the guest has run elsewhere, so the operator
 * may resolve a doubt in their favour.
 *
 * With IDLE (waves.agent.qemu.Idle), the guest is paused by its owner, and RUNNING stands for being in its
 * owner's hands. The owner may resume any whole copy at any step, unless the agent has fenced it. Under libvirt
 * there is no Perform, and Finish hands the copy to its owner. So the mark goes first, at the price of a doubt.
 *
 * Checked: a guest runs only on an image that is in its place and has every write; two copies never
 * run; a copy runs only from the latest state, and never against its owner's pause; no agent destroys
 * the only copy of that state; and when all is quiet the guest runs on the host that the log names.
 */
#define SOURCE 0
#define DESTINATION 1

mtype = { ABSENT, INCOMING, PAUSED, RUNNING };
mtype = { UNDECIDED, ABORTED, COMMITTED, LANDED, REVERTED };
mtype = { UNKNOWN, COPYING, STOPPED, READY, FAILED, RECEIVING, LOST, IN_DOUBT, DONE };

/* What an agent remembers of its part in an attempt. */
typedef Side { mtype step = UNKNOWN; mtype outcome = UNDECIDED; bit mayHaveRun; bit mayHaveRunBefore; bit refused }
typedef Attempt {
  bit from;
  mtype first = UNDECIDED; mtype outcome = UNDECIDED;
  byte incarnation[2]; bit settled[2];
  Side side[2];
  byte streaming; bit confirmed;                  /* streaming is 2 once Perform has returned */
#ifdef LIBVIRT
  bit performing;                                 /* Perform has yet to return */
#endif
#ifdef DEPUTY
  bit ticket; byte deputy;                        /* one of the steps below */
#endif
#ifdef RESTORE
  bit unsure; bit toldToRun;                      /* the second is the note in the destination's copy */
#endif
#ifdef DISKS
  bit lent; bit lastRound;
#endif
  bit saidReady;
  byte saidLost; byte saidDoubt; byte saidDone[2]  /* these name the incarnation that spoke */
}

Attempt attempt[ATTEMPTS];
byte admitted, owner, faults;
byte logged[2] = 1, agent[2] = 1;  /* incarnations; an agent that has not joined is 0 */
mtype copy[2] = ABSENT;
bit latest[2];
byte belongs[2];                   /* 1 + the attempt that last sent or received this copy */
bit ownersPause[2];
bit off[2];                        /* 1 from a loss of power until the next agent joins */
bit declaredOff[2];
byte resuming[2];                  /* 1 + the attempt whose resume is on its way to the hypervisor */
byte orphaned[2];                  /* the same, from an agent that has since died */
bit died;                          /* the guest was lost after it had run, through nobody's fault */
hidden byte i;

#ifdef LIBVIRT
bit unfinished[2];                 /* the copy here is still in libvirt's incoming job */
byte mark[2];                      /* 1 + the attempt whose copy here was never told to run */
bit qemuDied;
#define inPerform A.performing
#ifdef NO_MARK
#define provedUnrun 0
#else
#define provedUnrun (mark[here] == a + 1)
#endif
#else
#define provedUnrun 0
#define qemuDied 1
#define inPerform 0
#endif

#if defined(LIBVIRT) && !defined(CONFIRM_BEFORE_PERFORM_RETURNS)
#define WHOLE 2
#else
#define WHOLE 1
#endif

#ifdef DISKS
bit placed[2];                     /* the image has the name by which the guest opens it */
bit current[2];                    /* it has every write */
bit unflushed[2];
bit seed[2];                       /* its host takes it for a seed */
bit tracked[2];                    /* it differs from the source's only where the source knows */
#ifdef CONFIRM_BEFORE_FLUSH
#define disksWhole A.lastRound
#else
#define disksWhole (A.lastRound && !unflushed[here])
#endif
#else
#define disksWhole 1
#endif

#ifdef IDLE
bit fenced[2];                     /* QEMU refuses to run this copy for anybody but the agent */
#endif
#if defined(IDLE) && !defined(NO_FENCE)
#define fence(h) fenced[h] = 1
#else
#define fence(h) skip
#endif

#define WAITING 0
#define TOOK_TICKET 1
#define ATTACHED 2
#define LOOKED 3
#if defined(DEPUTY) && !defined(READY_WITHOUT_TICKET)
#define hasTicket A.ticket
#define takeTicket A.ticket = 0
#else
#define hasTicket 1
#define takeTicket skip
#endif

#define A attempt[a]
#define S attempt[a].side[s]
#define host(a, s) (attempt[a].from ^ (s))
#define here host(a, s)
#define own (belongs[here] == a + 1)
#ifdef DESTROY_BY_NAME
#define mayDestroy 1
#else
#define mayDestroy (own && copy[here] != RUNNING)
#endif
#ifdef RESUME_BY_NAME
#define held(h, by) (copy[h] == PAUSED)
#else
#define held(h, by) (copy[h] == PAUSED && belongs[h] == by && !ownersPause[h])
#endif
#define doubted (A.outcome == COMMITTED && sure && \
  (A.saidDoubt == logged[host(a, DESTINATION)] || declaredOff[host(a, DESTINATION)]))
#define rank(o) ((o) == UNDECIDED -> 0 : ((o) == ABORTED || (o) == COMMITTED -> 1 : 2))
#define atRest (admitted == 0 || (attempt[admitted - 1].settled[0] && attempt[admitted - 1].settled[1]))
#ifdef RESTORE
#define sure (!A.unsure)
#else
#define sure 1
#endif
#define free (S.step != UNKNOWN && S.step != DONE && !resuming[here] && sure)

inline decide(which, how) { attempt[which].first = how; attempt[which].outcome = how }

inline finish() { S.step = DONE; A.saidDone[s] = agent[here] }

inline doubt() { S.step = IN_DOUBT; A.saidDoubt = agent[here] }

inline vanish(h) {
#ifdef IDLE
  fenced[h] = 0;
#endif
#ifdef LIBVIRT
  unfinished[h] = 0;
#endif
  copy[h] = ABSENT; latest[h] = 0; belongs[h] = 0; ownersPause[h] = 0
}

inline destroy(h) {
  if
  :: mayDestroy -> assert(!latest[h] || latest[1 - h] || died); vanish(h)
  :: else
  fi
}

inline resume(h) {
#ifdef RESTORE
  A.toldToRun = A.toldToRun || s == DESTINATION;
#endif
  resuming[h] = a + 1
}

inline runGuest(h, by) {
  if
  :: held(h, by) ->
     assert(copy[1 - h] != RUNNING && latest[h] && !ownersPause[h]);
     copy[h] = RUNNING; latest[1 - h] = 0;
#ifdef IDLE
     fenced[h] = 0;
#endif
#ifdef DISKS
     assert(placed[h] && current[h]); current[1 - h] = 0; tracked[h] = 0;
#endif
#ifdef LIBVIRT
     unfinished[h] = 0
#endif
  :: else
  fi
}

proctype source(byte a) {
  bit s = SOURCE;
end:
  do
  :: d_step { a < admitted && S.step == UNKNOWN && agent[here] == A.incarnation[s] ->
       if :: copy[here] == RUNNING -> S.step = COPYING; belongs[here] = a + 1 :: else -> S.step = FAILED fi }
  :: d_step { free && rank(A.first) > rank(S.outcome) -> S.outcome = A.first }
  :: d_step { free && rank(A.outcome) > rank(S.outcome) -> S.outcome = A.outcome }
  :: d_step { free && S.step == COPYING && S.outcome == UNDECIDED && own && copy[here] == RUNNING ->
       S.step = STOPPED; A.streaming = 1; copy[here] = PAUSED; fence(here);
#if defined(LIBVIRT) && defined(IDLE)
       A.streaming = 2;
#elif defined(LIBVIRT)
       A.performing = 1;
#endif
#ifdef DEPUTY
       A.ticket = 1;
#endif
#ifdef COMMIT_BEFORE_CONFIRMATION
       A.saidReady = 1
#endif
     }
  :: d_step { S.step == STOPPED && S.outcome == UNDECIDED && A.confirmed && hasTicket ->
       takeTicket; S.step = READY; A.saidReady = 1 }
  /* The pause limit nears, or the lease lapses. */
  :: d_step { S.outcome == UNDECIDED && (S.step == STOPPED
#ifdef RESUME_ALONE_AFTER_READY
       || S.step == READY
#endif
       ) -> S.step = FAILED }
  :: d_step { free && (S.step == FAILED || S.outcome == ABORTED || S.outcome == REVERTED) && !inPerform &&
       held(here, a + 1) -> resume(here) }
  :: d_step { free && (S.outcome == ABORTED || S.outcome == REVERTED) && !held(here, a + 1) -> finish() }
  :: d_step { free && (S.outcome == LANDED
#ifdef DROP_COPY_AT_COMMIT
       || S.outcome == COMMITTED
#endif
       ) -> destroy(here);
#ifdef DISKS
       placed[here] = 0; seed[here] = 0;
#endif
       finish() }
#ifdef SET_ASIDE_AT_COMMIT
  :: d_step { free && S.outcome == COMMITTED && placed[here] -> placed[here] = 0 }
#endif
#ifdef DISCARD_BY_A_JOB
  /* A daemon that finds the job which was to drop the source's copy resumes that copy. */
  :: d_step { free && S.outcome == LANDED && faults < FAULTS -> faults++; runGuest(here, a + 1) }
#endif
#ifdef LIBVIRT
  :: d_step { A.performing -> A.performing = 0; A.streaming = 2 }
  :: d_step { A.performing -> A.performing = 0; runGuest(here, a + 1) }
#endif
#ifdef OBEY_A_FORGOTTEN_ABORT
  :: d_step { S.step == UNKNOWN && A.outcome == ABORTED && copy[here] == PAUSED -> resuming[here] = belongs[here] }
#endif
  od
}

proctype destination(byte a) {
  bit s = DESTINATION;
end:
  do
  :: d_step { a < admitted && S.step == UNKNOWN && agent[here] == A.incarnation[s] ->
       S.step = RECEIVING;
       if
       :: copy[here] == ABSENT -> copy[here] = INCOMING; belongs[here] = a + 1;
#ifdef DISKS
          assert(!placed[here]);
          tracked[here] = tracked[here] || !seed[here]; seed[here] = 1; placed[here] = 1; A.lent = 1;
#endif
#ifdef LIBVIRT
          unfinished[here] = 1; mark[here] = a + 1
#endif
       :: else
       fi }
  :: d_step { free && rank(A.first) > rank(S.outcome) -> S.outcome = A.first }
  :: d_step { free && rank(A.outcome) > rank(S.outcome) -> S.outcome = A.outcome }
#ifdef DISKS
  :: d_step { S.step == RECEIVING && S.outcome == UNDECIDED && A.streaming >= WHOLE && A.lent && !A.lastRound ->
       A.lastRound = 1; unflushed[here] = 1; current[here] = tracked[here] && copy[1 - here] == PAUSED }
  :: d_step { S.step == RECEIVING && unflushed[here] -> unflushed[here] = 0 }
#endif
  /* The final copy may land late, after the source has given up and run on. */
  :: d_step { S.step == RECEIVING && S.outcome == UNDECIDED && A.streaming >= WHOLE &&
       own && copy[here] == INCOMING && disksWhole ->
#ifndef LIBVIRT
       fence(here);
#endif
       copy[here] = PAUSED; A.confirmed = 1; latest[here] = (copy[1 - here] == PAUSED) }
  :: d_step { free && S.step == RECEIVING && S.outcome == COMMITTED ->
       if
       :: copy[here] == RUNNING || (own && ownersPause[here]) -> finish()
       :: !own && copy[here] == PAUSED -> doubt()
#ifdef LIBVIRT
       :: own && copy[here] == PAUSED && unfinished[here] -> S.mayHaveRun = 1;
#ifdef LET_FINISH_RESUME
          mark[here] = 0; resume(here)
#elif defined(IDLE) && !defined(KEEP_MARK_PAST_FINISH)
          if :: mark[here] -> mark[here] = 0 :: else -> unfinished[here] = 0 fi
#else
          unfinished[here] = 0
#endif
       :: own && copy[here] == PAUSED && !unfinished[here] -> S.mayHaveRun = 1;
#ifndef KEEP_MARK_PAST_RESUME
          mark[here] = 0;
#endif
          resume(here)
#else
       :: held(here, a + 1) && !S.refused -> S.mayHaveRunBefore = S.mayHaveRun; S.mayHaveRun = 1; resume(here)
       :: held(here, a + 1) && S.refused && S.mayHaveRunBefore -> doubt()
       :: held(here, a + 1) && S.refused && !S.mayHaveRunBefore ->
          destroy(here); S.step = LOST; A.saidLost = agent[here]
#endif
       :: copy[here] != RUNNING && copy[here] != PAUSED && S.mayHaveRun && !provedUnrun -> doubt()
       :: else -> S.step = LOST; A.saidLost = agent[here]
       fi }
  /* Its hypervisor is slow to say what it holds. */
  :: d_step { free && S.step == RECEIVING && S.outcome == COMMITTED && !S.mayHaveRun ->
       S.step = LOST; A.saidLost = agent[here] }
  :: d_step { free && S.step == IN_DOUBT && S.outcome == COMMITTED && copy[here] == RUNNING -> finish() }
  :: d_step { free && (S.outcome == ABORTED || S.outcome == REVERTED) -> destroy(here);
#ifdef DISKS
       placed[here] = placed[here] && !A.lent;
#ifndef SEED_FROM_A_COPY_THAT_RAN
       seed[here] = seed[here] && !(S.outcome == REVERTED && S.mayHaveRun && !provedUnrun);
#endif
#endif
       finish() }
  od
}

proctype ledger(byte a) {
end:
  do
  :: d_step { a == admitted && atRest && agent[0] && agent[1] && !died && copy[owner] == RUNNING ->
       A.from = owner; A.incarnation[SOURCE] = logged[owner];
       A.incarnation[DESTINATION] = logged[1 - owner]; admitted++ }
  :: d_step { a < admitted && A.outcome == UNDECIDED -> decide(a, ABORTED) }
  :: d_step { A.outcome == UNDECIDED && A.saidReady -> decide(a, COMMITTED); owner = 1 - A.from }
  :: d_step { (A.outcome == COMMITTED
#ifndef REVERT_ON_SILENCE
       && A.saidLost == logged[host(a, DESTINATION)]
#endif
       ) -> A.outcome = REVERTED; owner = A.from }
#ifdef DISKS
  :: d_step { doubted && belongs[A.from] == a + 1 && copy[1 - A.from] == ABSENT ->
       A.outcome = REVERTED; owner = A.from; latest[A.from] = 1; current[A.from] = 1; died = 0 }
#endif
#ifdef UPSETS
#ifdef REVERT_WHEN_OFF
  :: d_step { A.outcome == COMMITTED && declaredOff[host(a, DESTINATION)] -> A.outcome = REVERTED; owner = A.from }
#endif
  :: d_step { doubted && belongs[A.from] == a + 1 && latest[A.from] -> A.outcome = REVERTED; owner = A.from }
  :: d_step { doubted && belongs[A.from] == a + 1 && !latest[A.from] -> vanish(A.from) }
  /* Neither host has a copy of the attempt's any more. */
  :: d_step { doubted && belongs[0] != a + 1 && belongs[1] != a + 1 -> A.outcome = REVERTED }
#endif
  :: d_step { !A.settled[SOURCE] && A.saidDone[SOURCE] == logged[host(a, SOURCE)] -> A.settled[SOURCE] = 1 }
  :: d_step { !A.settled[DESTINATION] && A.saidDone[DESTINATION] == logged[host(a, DESTINATION)] ->
       A.settled[DESTINATION] = 1;
       if :: A.outcome == COMMITTED -> A.outcome = LANDED :: else fi }
  od
}

#ifdef DEPUTY
inline cutOffDeputies(h) {
#ifndef DEPUTY_NOT_CUT_OFF
  for (i : 0 .. admitted - 1) {
    if :: attempt[i].from == h && attempt[i].deputy >= ATTACHED -> attempt[i].deputy = WAITING :: else fi
  };
#endif
  skip
}
#endif

/* The record of a new incarnation aborts what is undecided, and hands over what is unsettled. */
inline join(h) {
#ifndef NO_CUT_OFF
  orphaned[h] = 0;
#endif
#ifdef DEPUTY
  cutOffDeputies(h);
#endif
  logged[h]++; agent[h] = logged[h]; off[h] = 0; declaredOff[h] = 0;
  for (i : 0 .. admitted - 1) {
    if
    :: !attempt[i].settled[attempt[i].from ^ h] ->
       if :: attempt[i].outcome == UNDECIDED -> decide(i, ABORTED) :: else fi;
       attempt[i].side[attempt[i].from ^ h].step = (attempt[i].from == h -> COPYING : RECEIVING);
       attempt[i].side[attempt[i].from ^ h].outcome = attempt[i].outcome;
#ifndef SUCCESSOR_SWEARS_NEVER_RAN
       attempt[i].side[attempt[i].from ^ h].mayHaveRun = 1
#endif
    :: else
    fi
  };
  skip
}

#define target (1 - attempt[admitted - 1].from)
#define inDoubt (admitted > 0 && attempt[admitted - 1].side[DESTINATION].step == IN_DOUBT)

inline boot(h) { copy[h] = RUNNING; latest[h] = 1; died = 0 }

proctype machine(bit h) {
end:
  do
  :: d_step { resuming[h] -> runGuest(h, resuming[h]); resuming[h] = 0 }
  :: d_step { orphaned[h] -> runGuest(h, orphaned[h]); orphaned[h] = 0 }
#if defined(IDLE) && defined(LIBVIRT)
  :: d_step { copy[h] == PAUSED && !fenced[h] && !unfinished[h] -> runGuest(h, belongs[h]) }
#elif defined(IDLE)
  :: d_step { copy[h] == PAUSED && !fenced[h] -> runGuest(h, belongs[h]) }
#endif
#ifdef UPSETS
  :: d_step { faults < FAULTS && resuming[h] ->
       faults++; attempt[resuming[h] - 1].side[attempt[resuming[h] - 1].from ^ h].refused = 1; resuming[h] = 0 }
  :: d_step { faults < FAULTS && copy[h] == RUNNING -> faults++; copy[h] = PAUSED; ownersPause[h] = 1 }
  :: d_step { faults < FAULTS && !off[h] && !atRest ->
       faults++; vanish(0); vanish(1); attempt[admitted - 1].streaming = 0; boot(h) }
  /* The source's copy is still there, and no longer fits the disks. */
  :: d_step { faults < FAULTS && died && inDoubt && h == owner && copy[h] == ABSENT &&
       attempt[admitted - 1].outcome == COMMITTED -> faults++; latest[1 - h] = 0; boot(h) }
  :: d_step { off[h] && !declaredOff[h] -> declaredOff[h] = 1; logged[h]++ }
  /* The listings find a guest that the log has elsewhere. */
  :: d_step { atRest && copy[h] != ABSENT && copy[1 - h] == ABSENT && owner != h -> owner = h }
#endif
  :: d_step { agent[h] == 0 -> join(h) }
  od
}

inline crash(h) {
  faults++; agent[h] = 0; orphaned[h] = (resuming[h] -> resuming[h] : orphaned[h]); resuming[h] = 0;
#ifdef DISKS
  current[h] = current[h] && !unflushed[h]; unflushed[h] = 0;
#endif
#ifdef LIBVIRT
  if :: unfinished[h] -> vanish(h) :: else fi;
#endif
  for (i : 0 .. admitted - 1) {
    attempt[i].side[attempt[i].from ^ h].step = UNKNOWN;
    attempt[i].side[attempt[i].from ^ h].outcome = UNDECIDED;
    attempt[i].side[attempt[i].from ^ h].mayHaveRun = 0;
    attempt[i].side[attempt[i].from ^ h].mayHaveRunBefore = 0;
    attempt[i].side[attempt[i].from ^ h].refused = 0
  };
  skip
}

#ifdef DEPUTY
proctype rescue(byte a) {
  bit s = SOURCE;
end:
  do
  :: d_step { A.ticket -> A.ticket = 0; A.deputy = TOOK_TICKET }
  :: d_step { A.deputy == TOOK_TICKET ->
       crash(here); faults--; orphaned[here] = 0; cutOffDeputies(here); A.deputy = ATTACHED }
  :: d_step { A.deputy == ATTACHED && !inPerform -> A.deputy = (held(here, a + 1) -> LOOKED : WAITING) }
  :: d_step { A.deputy == LOOKED ->
       A.deputy = WAITING; if :: belongs[here] -> runGuest(here, belongs[here]) :: else fi }
  od
}
#endif

#ifdef RESTORE
#define stoppedCopy(s) (copy[host(a, s)] == PAUSED && belongs[host(a, s)] == a + 1)
#define runsAt(s) (copy[host(a, s)] == RUNNING)
#ifdef RESUME_WITHOUT_PROOF
#define neverRan 1
#else
#define neverRan (belongs[host(a, DESTINATION)] == a + 1 && !A.toldToRun)
#endif

inline rule(atDestination) {
  if
  :: atDestination -> decide(a, COMMITTED); owner = 1 - A.from
  :: else -> A.outcome = (A.outcome == COMMITTED -> REVERTED : ABORTED); owner = A.from
  fi;
  A.unsure = 0; A.side[SOURCE].outcome = A.outcome; A.side[DESTINATION].outcome = A.outcome
}

proctype restore(byte a) {
  mtype saved;
end:
  d_step { a < admitted && (A.outcome == UNDECIDED || A.outcome == COMMITTED) -> saved = A.outcome };
  d_step {
    crash(0); crash(1); faults = faults - 2;
    decide(a, (saved == COMMITTED -> COMMITTED : ABORTED)); owner = (saved == COMMITTED -> 1 - A.from : A.from);
    A.settled[0] = 0; A.settled[1] = 0; A.saidLost = 0; A.saidDoubt = 0; A.saidDone[0] = 0; A.saidDone[1] = 0;
#ifndef TRUST_THE_BACKUP
    A.unsure = 1
#endif
  };
end_ruled:
  d_step { A.unsure && agent[0] && agent[1] ->
    if
    :: runsAt(SOURCE) || runsAt(DESTINATION) -> rule(runsAt(DESTINATION))
    :: else ->
       if
       :: stoppedCopy(SOURCE) && (saved == COMMITTED || neverRan) -> rule(saved == COMMITTED)
       :: !stoppedCopy(SOURCE) && !stoppedCopy(DESTINATION) -> rule(saved == COMMITTED)
       /* The operator keeps the copy that is the latest, and ends any other. */
       :: else ->
          if :: latest[A.from] -> skip :: else -> vanish(A.from) fi;
          rule(!latest[A.from] && latest[1 - A.from])
       fi
    fi }
}
#endif

inline lose(h) { died = died || (latest[h] && !latest[1 - h]); vanish(h) }

init {
  atomic {
    copy[0] = RUNNING; latest[0] = 1;
#if defined(IDLE) && defined(LIBVIRT)
    qemuDied = 1;                  /* a doubt needs no death */
#endif
#ifdef DISKS
    placed[0] = 1; current[0] = 1;
#endif
    run machine(0); run machine(1);
    byte a;
    for (a : 0 .. ATTEMPTS - 1) {
      run source(a); run destination(a); run ledger(a);
#ifdef DEPUTY
      run rescue(a);
#endif
#ifdef RESTORE
      run restore(a);
#endif
    }
  }
  do
  :: d_step { faults < FAULTS -> crash(0) }
  :: d_step { faults < FAULTS -> crash(1) }
  :: d_step { faults < FAULTS && !atRest && copy[target] != ABSENT ->
#ifdef LIBVIRT
       qemuDied = 1;
#endif
       faults++; lose(target) }
#ifdef UPSETS
  :: d_step { faults < FAULTS && !atRest -> crash(target); lose(target); off[target] = 1 }
#endif
  :: break
  od;
  timeout;
  /* In doubt, only the operator can say whether the guest ran. The source's copy waits for that. */
  assert(died || (inDoubt && qemuDied && latest[1 - target]) ||
         (atRest && (copy[owner] == RUNNING || ownersPause[owner]) && copy[1 - owner] == ABSENT))
}

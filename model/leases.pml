/*
 * Two senders, one link with room for one of them, and a change of leader among N replicas (Prover,
 * Granter and Leases below waves.control.leader; Reporter and Source in waves.control.host).
 *
 * Leader 0 leads first and never learns that it was deposed. Every message may be late or lost, and
 * any process may stand still for any time. The senders are alike, so only sender 0's clock lags, by
 * up to a tick a lease, only it is asked to hand over early, and only sender 1 reaches leader 1.
 *
 * Checked: the two senders never hold a live lease at the same time.
 */
#ifdef NO_MARGIN_FOR_DRIFT
#define WAIT LEASE
#else
#define WAIT (LEASE + 1)
#endif

mtype = { NONE, SENT, ARRIVED, COVERED, PROVED };

/* A leader's book for one sender. */
typedef Account {
  mtype ask = NONE;
  byte askWait;       /* ticks until a lease for that ask is over, by the leader's count */
  byte held;          /* ticks for which the link stays set aside */
  bit granting;       /* a grant is on its way */
  bit withdrawn, withdrawing, released  /* a later, empty grant: made, on its way, acknowledged */
}
typedef Leader { bit leads; byte opensIn; bit proving; byte acks; Account account[2] }
typedef Sender {
  byte askLeft;       /* what a lease for its latest ask would have left, on its own clock */
  byte leaseLeft;
  bit mayLag; bit newTerm
}

Leader leader[2];
Sender sender[2];
byte voted;           /* replicas that have moved on to leader 1's term */
byte unasked;         /* replicas still in leader 0's term that have not seen its latest entry */
hidden byte i, j;

#define L leader[l]
#define B leader[l].account[s]
#define less(x) x = (x > 0 -> x - 1 : 0)

#ifdef GRANT_WITHOUT_PROOF
#define grantable(ask) (ask == ARRIVED)
#else
#define grantable(ask) (ask == PROVED)
#endif

inline restage(from, to) {
  for (i : 0 .. 1) { if :: L.account[i].ask == from -> L.account[i].ask = to :: else fi }
}

proctype lead(bit l) {
end:
  do
  :: d_step { L.leads && !L.proving && (L.account[0].ask == ARRIVED || L.account[1].ask == ARRIVED) ->
       L.proving = 1; restage(ARRIVED, COVERED);
       if :: l == 0 -> unasked = N - voted :: else fi }
  :: d_step { l == 0 && L.proving && unasked > 0 && L.acks <= N / 2 -> unasked--; L.acks++ }
  :: d_step { L.proving && (l == 1 || L.acks > N / 2) ->
       L.proving = 0; L.acks = 0; restage(COVERED, PROVED);
#ifdef PROOF_COVERS_LATER_ASKS
       restage(ARRIVED, PROVED);
#endif
       if :: l == 0 -> unasked = 0 :: else fi }
  od
}

proctype book(bit l; bit s) {
end:
  do
  :: d_step { B.ask == SENT && L.leads -> B.ask = ARRIVED; B.askWait = WAIT }
  :: d_step { grantable(B.ask) && L.opensIn == 0 && L.account[1 - s].held == 0 && !B.withdrawn ->
       B.ask = NONE; B.held = (B.askWait > B.held -> B.askWait : B.held); B.askWait = 0; B.granting = 1 }
  :: d_step { B.granting && (l == 1 || !sender[s].newTerm) ->
       B.granting = 0; sender[s].newTerm = l;
#ifdef LEASE_COUNTS_FROM_GRANT
       sender[s].leaseLeft = LEASE
#else
       sender[s].leaseLeft = sender[s].askLeft
#endif
     }
  /* Handing the link over before the lease runs out. */
  :: d_step { s == 0 && B.held > 0 && !B.withdrawn -> B.withdrawn = 1; B.withdrawing = 1;
#ifdef FREE_BEFORE_RELEASE
       B.held = 0
#endif
     }
  :: d_step { B.withdrawing && (l == 1 || !sender[s].newTerm) ->
       B.withdrawing = 0; B.released = 1; sender[s].newTerm = l; sender[s].leaseLeft = 0;
#ifndef OBEY_AN_OVERTAKEN_GRANT
       B.granting = 0
#endif
     }
  :: d_step { B.released -> B.released = 0; B.held = 0 }
  od
}

/* A new ask stands for the old one too: what was under way for that is lost. */
inline renew(s) {
  sender[s].askLeft = LEASE; sender[s].mayLag = s == 0 && (sender[s].mayLag || sender[s].leaseLeft == 0);
  for (i : 0 .. s) {
    leader[i].account[s].ask = SENT; leader[i].account[s].askWait = 0; leader[i].account[s].granting = 0
  };
  skip
}

inline tick(lagging) {
  for (i : 0 .. 1) {
    if
    :: i == lagging -> sender[i].mayLag = 0
    :: else -> less(sender[i].askLeft); less(sender[i].leaseLeft)
    fi;
    less(leader[i].opensIn);
    for (j : 0 .. 1) { less(leader[i].account[j].askWait); less(leader[i].account[j].held) }
  };
  skip
}

init {
  atomic {
    leader[0].leads = 1;
    run lead(0); run lead(1); run book(0, 0); run book(0, 1); run book(1, 1)
  }
end:
  do
  :: d_step { renew(0) }
  :: d_step { renew(1) }
  :: d_step { tick(2) }
  :: d_step { sender[0].mayLag -> tick(0) }
  :: d_step { voted <= N / 2 && unasked > 0 -> voted++; unasked-- }
  :: d_step { voted <= N / 2 && N - voted > unasked -> voted++ }
  :: d_step { voted > N / 2 && !leader[1].leads -> leader[1].leads = 1;
#ifndef NO_WAIT_AFTER_FAILOVER
       leader[1].opensIn = WAIT
#endif
     }
  :: d_step { sender[0].leaseLeft > 0 && sender[1].leaseLeft > 0 -> assert(false) }
  od
}

# The restart rule

## The problem

Ratis lets a replica vote from whatever disk it finds. `PlainRatisIT` stops one follower, backs up the
other, commits 100 writes, and brings the two back with that backup: they elect a leader with none of
the 100.

The plan was a rule that had passed a three-replica model. A restarted replica polls all the others, or
a caught-up majority. It then accepts only terms above the highest reported, and neither stands nor
votes with a log behind the best reported.

## That rule is unsafe with five replicas

With three, "a majority of the cluster" and "all the others" are the same two replicas. With five, one
replica goes unheard, and it may be holding a promise that the restarted replica R has forgotten.

- **An acknowledgement.** Leader L has R's acknowledgement of an entry. R is wiped and polls X, Y and Z,
  none of which has the entry yet. X then acknowledges it, so L commits. Y, Z and R elect a leader
  without it.
- **A vote.** Candidate C has R's vote. R is wiped and polls three replicas that have not heard of C's
  term. R helps an older leader to commit, and then one more vote makes C leader without that entry.

Both were found by reasoning, and Spin confirms them: `TRUST_A_MAJORITYS_LOG` and `ONE_ROUND_OF_VOTES`
in `model/restart.pml`.

| option | verdict |
| --- | --- |
| always poll all the others | Safe. But a reboot of one of five while another is down would wait for an operator. Not built. |
| polled replicas remember each restart and say so in every reply | They must then keep that across their own restarts, and Ratis's replies have no room for it. Not built. |
| **after a majority poll, vote only for logs from a later term** | Closes the first case. That majority can elect such a leader by itself, so nothing waits. |
| **count a vote only when repeated after a majority has voted** | Closes the second, for one more round trip in an election. |

## Where to stop a replica from standing

An interceptor sees only what arrives. Ratis can pause elections, but only once it is running, which
leaves a race at start-up, and a paused replica that times out stays a candidate with no timer. So the
transport is wrapped instead, and outgoing votes fail until the rule allows them. That also gave the
second round a home, and let votes use the polls' open connection.

Ratis ignores the votes of replicas with an empty log. That would stall a cluster in which an operator
has vouched for a wiped disk, so the wrapper clears that field.

## When to write the mark

Written before the log's sync, the mark is ahead of the disk whenever the process is killed in between,
and an intact replica would be made to wait. Written only before replies, it misses the leader's own
copy, which counts towards a commit. Ratis waits on the state machine's `flush` future between its sync
and counting that sync, so the mark is written there. It costs one `write` call and no sync.

## What a repair costs

A repair needs a new term, and a new leader waits 1.67 s for old leases. So a wiped leader cost two failovers: up to 5.5 s of
the whole hall's link time, where 5 s was the aim.

| option | verdict |
| --- | --- |
| let the replica into the present term | That is the forgotten acknowledgement above. |
| repair later, when the links are idle | They never are, and the cluster has no replica to spare meanwhile. |
| hand the book of leases to the next leader | Rates would have to be logged or sent, and the plan is lost all the same. Not built. |
| **the same leader goes on, if it wins the very next term** (83f2c3b) | A term has one leader, so nobody else can have granted in between. The rule is untouched. |

The log names a leadership by its first term, and holds new entries back during the election. The decisions see only a slow
commit. Ratis fails whatever is pending when it steps down, so the leader first lets its entries commit. On a small hall a
wiped leader went from 2.6-3.1 s of link time to 1.3-1.6 s, the same as a kill, and a wiped follower from 1.3 s to 0.1 s.
The argument is not in the Spin models; `ReplicatedLogIT` has the election that is won, and one that is not.

## A wrong guess

The first model demanded that every later leader hold every entry of a committed log, by the entry's own
term. Spin broke that in 16 steps with no lost disk: an entry of term 1 that commits in term 3 need not
be held by the leader of term 2. The property was wrong, not the rule.

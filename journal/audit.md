# Judging a run from outside

## The problem

The promises are about what really happened, and the processes that could say most about that are
the ones on trial. Their clocks differ, the witnesses can be killed, and a link that is itself a
process sees bytes late. A checker that passes whenever it finds nothing would pass an empty folder.

## Choices

**One host: by cause.** Comparing stop and start times across hosts needs clocks that agree to well
under a pause of 20 ms. Comparing memory checksums alone fails for an idle guest, whose memory is the
same at every stop, so two copies from one stop look like one chain. So the guest's state carries a
count of its resumes. Two copies then give one number twice, whatever the clocks say. Hypervisors
that cannot count fall back to the clock.

**The budget: two totals.** The first format gave each link's bytes in spans, spread evenly. That
hides a burst within a span, and invents precision when the relay has stalled. Each batch of bytes
now has an earliest and a latest time, which give an upper and a lower bound for every window, and
`unknown` lies between them. Windows start at every recorded change, not on whole seconds: two bursts
0.9 s apart pass a per-second count and break the promise.

**Room: a bucket, not a window.** Room is a rate and streams burst, so a 1-second window needs a
tolerance, and a tolerance of 2% a second would let migration crowd tenants by 2% all night. The
check instead lets migration run ahead by 20 ms of budget in total. It was strict enough to show a
link being over-used by 60 MB in the 0.4 s after it came back up.

**"Could have moved": only where it is plain.** The audit may not use the planner's model, or the
planner would be judging itself. It asks for writes under 60% of every rate on the way. That misses a
VM that could only just have moved. It did catch the wrongly blocked groups of
[the seeded runs](simulator.md).

**Missing evidence by kind.** A finding that rests on an absent event, such as a start with no stop,
is a breach in whole records and a doubt otherwise. A record cut short makes unknown only the promises
that need its kind of witness.

## A long pause in the outside check

An early run of `checks/promises`, with seed 1 at a load of 180, failed `pause`. A guest stood for 17 s, and ran
again 7.9 s after the last fault had ended, where 5 s are allowed. Its agent and a scheduler had been killed, and
restarted JVMs were taking 15 to 30 s to start. The checker had started them in its own Unix session, so they
shared one turn on the CPU with its clients. It now starts them under `setsid`, as the lab does, and no limit
changed. Seed 1 then passed at loads up to 421. The cause is likely and not proved, since a seed does not fix
the timing. Nor was it the whole cause: a later run failed `pause` at a load of 32,
because schedulers took 4.7 s to start.

## A lab that people steer

A `lab up` folder audited as unknown, since no client recorded what was asked. The cluster's history has every
command, and reading it would have been least work. But a cluster that lost a lowered budget would then be
judged by the budget that it remembered. So each command records itself, and the history serves only to cast
doubt: a command in it that no client recorded makes the promises that it could touch unknown.

The launcher first knew a restarted process by its whole command line. A scheduler restarted with one option
changed then stayed "killed" to the end, which would have excused every later pause. It now goes by the name.

## What it does not see

A storm or a partition excuses any long pause during it, on whichever hosts.

## Every test and excuse

| promise | broken if |
| --- | --- |
| `one-host` | there are two copies, a lost guest or a long pause |
| `budget` | any 1-second window of a link, in either direction, holds more than the budget, less what a lab told its schedulers to spare; or, in the simulator, a rate passes a host's port or a rack's budget |
| `durable` | status names a host that did not own the VM during the read, or lacks an acknowledged request; or a VM switches over, in either direction, while it is paused, cancelled, excluded, unasked, early or bound for a host that is cordoned or out; or its move begins over 3 s after such a command; or a drain has more hosts out than it may |
| `progress` | a VM that was asked for is dropped, blocked with no reason, or blocked though it plainly could have moved; or a healthy cluster leaves it neither moved nor blocked; or a drain does not take its next host, or call one empty that has been for 150 s |
| `affinity` | a declared group is split for longer than `max_split_s`, across evacuations too, is sent to two halls, or leaves a member that has just stopped. Groups are as the last files declared them |
| `tenants` | migration stays above a link's room, in either direction, for over 3 s, or 10 s after a fault of the leader or its majority, plus twice any `refresh_s`; or a throttle passes its limit; or a guest that may not be compressed lands after the links carried fewer bytes between its hosts than it sent |
| `safe-racks` | a rack holds a copy throughout a read that calls it safe, or at any time afterwards receives one that no later command asked for. So too a host that a drain calls empty, until it is given back |
| `placement` | a VM arrives on a host that lacks its `needs`, unless it has run there; or too near a VM of its spread group. Neither counts for a split group that turns back. Or it is sent to a host that lacks the memory. A VM that has stopped counts for 2 minutes |
| `windows` | a switchover's stop or resume is outside the window of a member that lives; but a member of a group that was found split, or upset while split, may be late, and so may a resume that a fault held for over 10 s |

It excuses these cases:

- A pause may pass its limit by the time for which a fault held it up, and 5 s of recovery. The fault must overlap the
  pause, and hit its source, its destination, their paths, the leader or its majority. One follower or a wrong clock
  excuses nothing, and nor does a fault that the pause outlasts by over 5 s. A scheduler's fault that the lab only noticed, or was told of, is taken to be the leader's.
- A move may begin late by as much, after a fault on its destination or the leader. A group that is crossing may go on or
  turn back, unless it is excluded or that host is cordoned. Any split group may move in a pause.
- A split does not count while a host that holds a member has failed, or for 5 s after. One that files or a tenant caused
  counts only while the group is asked to move and is not blocked.
- A death or a boot is taken as known after 3 s in which its host and a leader are in touch. Until then the cluster may act
  on what it knew before.
- Migration may run ahead of the room by 20 ms of the link's budget, since bytes come in bursts.
- "Plainly could have moved" needs a destination with room, a pause limit of 80 ms plus 2.5 round trips, and ten minutes
  in which the throttled writes stayed under 85% of every rate on the way. A VM that could only just have moved is not
  reported.
- A lowered budget or limit must hold 3 s after its acknowledgement, under any fault. The cluster has 30 s to
  find a new guest. What a host held when it was declared off does not count against an answer that says so.

Two copies are found without comparing clocks: a guest's runs must form one chain of resume counts and checksums.
`budget` is `unknown` if a link's timing, which is good to about a millisecond, leaves a window in doubt.

`DIR/evidence` holds one file of JSON lines for each life of each witness, with the records of
`waves.audit.evidence.Event`. A record counts as missing if a witness left no file, its count of events is wrong, or its
file was not closed and no fault killed it.

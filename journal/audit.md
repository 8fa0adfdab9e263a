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

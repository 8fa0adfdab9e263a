# Pacing a lane by two clocks

## The problem

The budget must hold in every second, and a source's clock may begin to run 25% fast at any moment. The leader saw that only from later
reports, so a link carried [up to 116%](bugs/fast-agent-clock-passes-budget.md).

## Options

| option | verdict |
| --- | --- |
| report sooner, or react more sharply | Tried with reports every 0.1 s: 2 of 8 runs still failed, at a gain of 5%. The gain always precedes its report. |
| spare the whole drift | Not built. It costs a fifth of every night. |
| only `CLOCK_MONOTONIC_RAW` | It escapes time daemons, but not a wrong oscillator or hypervisor. Kept beside the choice below, since a time server can make both hosts slew at once. |
| the destination delays its acks | Not built. It would need each lane's lease, and the source would take the delay for a longer path. |
| **each ack states the destination's time** | Kept. The source has the lease already. |

## How it works

`LaneClock` counts four fifths of the source's time at once, which is sure at any allowed drift. An ack confirms the rest, as far as the destination's
clock has advanced since the quickest ack. So the lane's time passes no faster than either clock, and a late ack delays tokens without losing them.
Doubt that is older than the ack's round trip is dropped, so that a leap costs nothing lasting.

Charging a gain only once it is proved was weighed first. A gain under one round trip cannot be told from a late ack, so it would have gone unpaid.

## Cost

- An ack has 44 bytes in place of 36. A source asks for them in its opening, so agents of the release before still share streams with new ones, on one clock.
- With true clocks, `LaneClockTest` carries over 99.5% of the rate on paths of 1 to 100 ms. From rest, a lane runs at 80% for its first round trip and then catches up.
- A destination's slow clock slows the lane as much, by a fifth at most.

## What is left

If the hardware clocks of both hosts speed up together, only the leader's correction applies. If the destination's clock gains after the source's has,
the lane may be given up to one round trip of its rate, once. Its allowance covers that unless the same second also began with a stall.

# One rule for who goes next

## The problem

The plan's rehearsal and the dispatcher each said who gives way to whom. The rehearsal did so in three queues and four methods. The dispatcher did so in
the queue's order, the launcher and the line for rates. They had drifted apart. They ranked windows by different closing times, and split a staged group by
different members. So there were halls in which plan and night left different VMs ([crowded windows](bugs/crowded-window-leaves-other-vms.md)).

## Options

| option | result |
| --- | --- |
| Run the real dispatcher on a model of the moves, as the plan | Not built. It would agree by construction, but the dispatcher itself needs a plan, and a hall of 9,000 VMs is 75,000 reviews against 9,000 events. It is the way to go if forecasts of small, tight halls must get better. |
| Have the night follow the rehearsal's times | Not built. It would park moves for every window that opens, however wide. |
| **One rank, `Precedence`, which both ask** | Built. |

`Precedence` has what a promise depends on: the order of splits and windows, a split's time in hand, when a group may be staged, and which member leads.
The plan alone works out when a window presses, and hands that to the night in each `Unit`. Rates and the fall back to raw were already the `Allocator`'s.
What only changes a night's cost, such as the price of a delay, stays in the dispatcher, and the rehearsal does not model it.

One difference is kept on purpose. The rehearsal serves a window as soon as it may, and the night may wait until half of the slack is used.

A drain's priority went in second, after split groups with no time in hand, and not last as first meant: see [paths](paths.md).
That entry also has `StartRule`, which took the rehearsal's own start checks.

## What it changed

It was not measured by itself. It is where the two fixes of staged groups went, whose gains are in that entry.

## Waiting and passing over

A window that presses also goes before the chatter of lower moves: if the links lack room for both, those are aborted and
queued again. No group is staged while its split would soon outrank such a window.

A move is admitted about 1.5 s before its bandwidth comes free, so that its connections are open in time. A unit whose
hosts or paths are busy or silent is passed over, and keeps its place. A VM waits 45 s for the silent host that it left or that
was published for it, unless its window or a split presses; for any other destination it waits 2 s. Near the end the
longest moves go first, so that the last ones finish together.

# A rack spread rule blocked a VM in an empty hall

**Found by** a model-run test of site files. A small VM took the only rack that had a host for its large rival.

**Cause.** `Repacker` moved only the VMs of the host that it was freeing, never a rival elsewhere in the rack.

**Fix.** As a last resort it sends the rivals to other racks, and undoes that if any cannot go.

**Test.** `HostChoiceTest.aRivalInTheOnlyRackThatFitsMakesWay`.

**Cost.** None. It looks one step ahead, so a longer chain of rivals can still be missed.

## Small sites are now searched

Of 200 model-drawn sites, each built around a placement that fits, 8 had a VM blocked for room. Their hosts were 87% full in several
resources at once, or a group needed the other hall.

Where the heuristic leaves a VM out of a small site, `PlacementSearch` now backtracks through all choices, the most constrained VM first. Seven of the eight
then fit. In the other, the only hall with room has too thin a link for the group. The test is `TrueFitTest`, with `room-that-only-a-search-finds`.

The search stops after 200,000 trials, and is not begun where one pass would take that many. No complete fix exists that is also quick, since
bin packing is a special case. A placement that it finds heeds no soft rule and no earlier host.

## A search that was cut short is no proof

Placement is unchanged. But where no count rules a placement out, and the search gave up or was not begun, the plan now says [not known](../not-known.md) and not "Does not fit".
`RoomBounds` counts memory, vCPUs, VMs of at least a size, and the hosts or racks of a spread group. It makes no count of dedicated resources or local disks, so for a VM with those the heuristic's finding stands.

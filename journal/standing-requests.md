# Standing requests, and format 5

Thirty-odd bugs had two causes. What a drain could fill or take down was worked out afresh from the files and scopes of the moment.
And the move that undoes a drain's was a third kind of request, which most readers of the ledger did not know.

## What a drain may fill

Only the last option was built. The others failed on paper.

| option | outcome |
| --- | --- |
| Cordon the emptied hosts when a scope ends | A later `move --back` or `return` would need a `cordon --undo` for each host. |
| Each drain lists the hosts that it may fill | 1,000 open drains times the hosts of a hall, in every snapshot. A host that is added to unblock a drain would be of no use. |
| One list of hosts that are kept empty | It grows when a scope ends, and shrinks only by a command that asks for guests in that hall. |

The price of one list is that a new drain opens its hall to the older drains too. The racks are reserved from that command on, so no
answer is wrong. `Drains.closes` is the one predicate for plans, admission and reservations.

## One life for a move back

`MovesBack` is the only writer that follows a move back through landings, boots, reverts and new members. Each request
notes the last host drain before it, which orders all three kinds.

## One ranked list

A review proposed one ranked list of each VM's requests. That was at first declined as a second `VmStates` beside that of format 4, which was a wrong guess: the order is the same in both formats.
`RankedRequests` now builds the list, and the first request that is active gives the goal. Reservations, seeds, cancels and the check of new files read the same list. What is stored did not change.

The rewrite was held to the old code over 4,000 random logs of 400 entries in format 4, by a digest of every goal after each entry. It first differed in 39: a cancel of a mate holds a move within the hall too.

Two readers had still known too little. Files could drop the host of a member that was only to follow its group, and a cancel said that it had called nothing off while it ended a stopped guest's move back.
The indexes of moves back stay two. In a return from several halls one holds every VM, and each read would have to search it for the few of the other.

## One count of members

The log and the leader each counted a commit's members by a flag of its first attempt, which is fixed at admission and so can be stale. Both now ask `Fleet.toCross`. The dispatcher cannot see the ledger, and
counts those whose goal leaves their hall (`ClusterView.toCross`). `RandomRequestsTest` holds the two to each other.

That test's logs had no command about a drain's program, and any `cancel` or `move` excused the loss of every VM's request. It now checks that each kind of command is accepted, excuses only the groups named,
and follows the night's own requests too.

## Format 5 without a second frozen ledger

A ledger has a format, and each changed rule keeps a branch for format 4. `Upgrade` makes a copy in format 5, so that an older release can
lead again until an entry of the new format commits. Before any rule changed, 60 random logs of 500 entries were recorded with the released
ledger, with a digest after each entry and a snapshot half way. The cost is the branches, which must stay as long as format 4 is read.

## What the random logs found

The first 4,000 logs of 400 entries failed 37 times. 23 were faults of the new test, which took a pause's new words or a cancelled
request for a lost one. The others, and later runs:

| failure | mended by |
| --- | --- |
| After a restore, a ruling moved a VM out of the hall, which renewed its move back into a safe rack | Attempts in doubt reserve as committed ones do. |
| A drain took the members whose move back was met, and left the last member alone with it | The request stays until the whole group has met it. |
| Files with other halls put a VM in an excluded group, and it was staged alone | It is excluded too. |
| A dropped host was taken as renamed to one that its drain already had | Only a host that is new to the drain counts. |
| A ruling split a group that no longer had any request | The split's record gets the hall, and the group goes on. |

One case remains. If a group is excluded after an abort, and a restore that is found late then shows that the member had crossed, the
group stays split until `exclude --undo`. To move the rest would break the exclusion.

Simulated drains under faults then found two wrong guesses in the fix itself, in 5 of seeds 7000001 to 7000500. A drain that lost a waiting host took
a host that the same files added for its new name, and so emptied machines that nobody had named (7000005, 7000034, 7000256, 7000340). A guess may
close a host, but must never take one out, so the drain now ends unfinished. And a host that files had dropped and listed again was cordoned as
another's new name, which blocked a night (7000234). A name that earlier files had is not new.

A plain test, and not the random ones, found that a move back did not follow its VM through another drain's landing. The property had
asked only that the request still be there, and now asks that it give the VM a goal.

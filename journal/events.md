# Events

Nothing told a cloud's control plane where a VM had gone. It could poll every VM, and it then missed whatever came and
went between two polls. The stream has to be in log order, resumable through failovers and snapshots, and bounded.

## Where an index comes from

| option | why not, or why |
| --- | --- |
| the Raft index, with events read back from the log | The log is cut at each snapshot, after 2,000 entries or so. One entry makes many events, and whether a commit took effect is known only by replay. |
| a buffer in each scheduler's memory | A restart or an installed snapshot empties it, which is just when a reader resumes. |
| **a numbered list in the ledger** | Every replica derives the same list, and a snapshot carries it. |

Only the last was built, since the others fail by their definitions. Its cost is the snapshot. A simulated night of
`kestrel` makes 36,300 events, which are 1.55 MB of a snapshot of 3.66 MB. The ledger keeps 20,000 events and five for each
VM, so a whole night fits, up to the cap of 200,000.

Format 1 has no events, and its replicas took their snapshots at different points, so replaying it cannot number
them alike. The list therefore begins with the first entry of format 2, by saying where each VM is.

## Blocks and safe racks

Neither was in the log: one is the dispatcher's verdict, and the other needs the hypervisors' listings. The leader now
logs each change, at most 100 to an entry and never while a guest waits for a commit. The rule for racks moved from the
status view into `control`, so that both give one answer.

A leader that looks once a second could announce a rack's end of safety after a move into it had been admitted. So the
ledger withdraws a rack itself, in the entry that opens it. The leader adds only what the log cannot know, such as a silent host.
A new leader has heard no agent and has no plan, which would look like every rack and block ending at once. It waits 10 s before it says so.

## Starting afresh

A reader that is too far behind gets the present state in the events' own form. Those lines have no index, and the
line after them has. With an index on each, a reader that lost its connection among them would resume after the last.

## What the checks found

Every seed of `bench/faults` now has a reader that goes from replica to replica. It must end with the hypervisors' hosts
and with status's blocks and racks, and must see no admission into a safe rack. In the outside check's storm (seed 3: four
freezes, four wiped disks, a rewind, kills and cuts) one `waves events --follow` lived through the night and passed all 56 cases.

## The resume program

The first idea was to hold the destination's report until the program had ended, so that the log would repeat it. But
until that report a commit can be reverted, and the guest counts as stopped. Keeping the results in the agent alone loses
a run when the agent dies. So the entry that records the resume also records that a run is owed. The listing reports the
result, and a new incarnation is told what is still owed. A program thus runs at least once, and sometimes twice.

The time limit was first a timer in the agent. On a lab that was taken down, a hung program then ran on. It now runs under
`timeout`, which outlives the agent.

It does not run at a source that resumes its guest after an abort or a revert, since the guest never ran elsewhere. Its
start waits up to a second for other guests of the host that are stopped. That is a precaution, and its gain was not measured.

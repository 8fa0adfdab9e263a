# Logging what was decided

## The problem

Replay ran the rules, so every fix to a rule changed what stored logs meant and needed a new format. By release 7eb84657, 38 of the last 62 commits to the
ledger had touched a line that asked which format an entry had, and [two frozen copies](released-formats.md) of the ledger were needed to read old logs.
An entry whose rule threw was undone by loading a snapshot and replaying, which stalled a region of a million VMs for about 3 s.

## The design

The rules run once, on the leader, against a draft. An entry holds the rows that they changed, and replay stores those ([architecture](../docs/architecture.md#decided-rows)).
Only the chosen option of each question was built. The others failed on paper.

| question | option | outcome |
| --- | --- | --- |
| How are changes found? | Compare snapshots | It costs a step for each VM, at each entry. |
| | A typed change message for each table | Each new table would need its own capture, undo and applier, and a forgotten one would fail in silence. |
| | **One table class that notes its writes** | Chosen. Capture, undo, copying and the log's encoding are written once. A test walks the ledger's fields by reflection, and refuses any that is not a table, an index or a cache. |
| Where is the draft? | One ledger: decide, undo, and apply again at the commit | Each decision would redo all that are open, or wait for them, which adds a commit to a guest's downtime. |
| | A second ledger that derives everything itself | It doubles the memory and the work of every replica. |
| | **A second ledger that shares the first one's rows** | Chosen. Derived states are tables too, so each replica derives once and copies the result. Only the indexes exist twice. |
| Which VMs does replay derive again? | The entry lists those that changed on the leader | It is simple, but a later release that derives differently would be left with stale states. |
| | **Replay works it out from the changed rows** | Chosen (`Derivations`). A VM is first joined with no request, then its group is derived, and then the VM. So only final states are ever derived, and none can refer to a row that is yet to be stored. |
| How does a small entry overtake a large inventory? | It does not | A wholly changed inventory would hold up commits and leases while it is replicated. |
| | **The command is logged undecided, and decided once it has committed** | Chosen, above 64 KiB. A snapshot between the two holds the command. |

Three kinds of row would have made entries grow with what exists:

- A drain's row lists its hosts, and each move changes its totals. It is logged as a patch of the changed fields.
- The record of a closed evacuation is a whole snapshot. Only its number is logged, and each replica takes its own ledger as it was before that entry. It used to be taken in the middle of the entry.
- New files are logged as a reference to the command that brought them, or as an edit if `return` made them.

The largest entry was raised from 272 MiB to 1 GiB, since a `return` rewrites a row of every VM. A command whose decision is larger still is undone and refused.

## How it was checked

A shadow ledger runs the rules on each entry as it commits, as every replica used to. After each entry, the committed ledger and the draft of every replica must equal it in every row,
derived state and index. That holds in `DecidedRowsTest` through failovers, restarts, failed entries and overtaken commands, for every entry of every test that uses `LedgerFixture`, and in one
fault trial of sixteen. `WAVES_JAVA_OPTS=-Dshadow=true bench/faults` has it in all.

`tools/upgrade-check` from 7eb84657 passed with the leader first and with the followers first, and the stored data folders of earlier releases opened (`StoredNightIT`).

The shadow agreed in 70 fault trials in which every inventory was held, and in 84 more in which every command above 200 bytes was. That is far short of the 10,000 seeds that were aimed at:
a trial with a shadow takes about 7 s of processor time.

## Figures

`bench/ledger` ran beside the same entries on the ledger of 01ca5cef, in turn, on four cores of a busy machine. Times are means in ms on the decision thread, with no network or disk.
A cell has the range of three runs at 100,000 VMs, and then one run at 1,000,000. A hall is an eleventh of the VMs.

| entry | before, on every replica | now: the leader decides | and later commits | a follower stores | bytes, before and now |
| --- | --- | --- | --- | --- | --- |
| a move's commit | 0.25 to 0.42; 0.25 | 0.52 to 0.86; 0.23 | 0.03; 0.01 | 0.12 to 0.46; 0.06 | 16, 307 |
| a proof with one allowance | 0.03 to 0.04; 0.02 | 0.09 to 0.10; 0.04 | under 0.01 | 0.04; 0.01 | 21, 54 |
| a drain of one host | 12 to 15; 23 | 11 to 15; 20 | 0.2; 0.2 | 4 to 6; 5 | 26, 399 |
| `evacuate` | 207 to 259; 1,159 | 305 to 371; 867 | 13 to 26; 90 | 117 to 207; 663 | 14, 2 MB |
| the first survey | 1,856 to 1,941; 7,565 | 2,509 to 2,758; 9,625 | 155 to 175; 627 | 910 to 962; 4,911 | 61 MB, and 37 MB more |
| `return` | 1,708 to 1,881; 12,682 | 1,961 to 2,394; 15,205 | 113 to 162; 1,148 | 1,652 to 1,896; 9,734 | 17, 40 MB |
| an entry that throws | 867 to 956; 4,877 | 4 to 6; 7 | | | |

The bytes are those at a million VMs. A move costs no more at a million than at 100,000, where the 900 moves of a run are too few to warm the compiler.
At 100,000 a commit costs the leader about 0.3 ms more than it did. A first survey or a `return` costs it 10 to 55% more, and an `evacuate` at 100,000 up to 80% more. Followers mostly pay less.

At a million VMs the draft takes 104 MiB beside the ledger's 473, and adds 2.1 s to the 3.9 s in which a snapshot loads. A deposed leader undid a `cancel --all` of 91,000 VMs in 135 ms.

A lab of 43 stand-in guests and three schedulers ran in turn under release 7eb84657 and under 7821cfa4, on the same four cores. The later build has other changes too, and the noise is larger than any difference.

| | the evacuation, s | pauses, ms: median | longest |
| --- | --- | --- | --- |
| 7eb84657 | 15.4, 14.8, 17.4 | 96, 70, 97 | 194, 164, 205 |
| 7821cfa4 | 15.6, 16.4, 16.3 | 71, 74, 53 | 166, 164, 167 |

### Against the release, by processor time

Those times include waits for a core. So the same entries were later run on the ledger of 7eb84657 and on that of a51dafed, in turn, three times each, and timed by the thread's own processor time.
The old side was a copy of `LedgerBench` that calls that release's `Ledger.apply`. Each process went through 100,000 VMs twice, first with a cold compiler and then with a warm one.
The machine's load was over 100, which shows in the ranges. Times are means in ms.

| entry | 7eb84657, cold | the leader now, cold | 7eb84657, warm | the leader now, warm | a follower now, warm |
| --- | --- | --- | --- | --- | --- |
| a move's commit | 0.48 to 0.58 | 0.55 to 0.86 | 0.18 to 0.22 | 0.20 to 0.41 | 0.06 to 0.10 |
| a proof | 0.06 to 0.08 | 0.11 to 0.18 | 0.03 to 0.04 | 0.04 to 0.08 | 0.02 to 0.03 |
| `evacuate` | 227 to 307 | 334 to 489 | 81 to 102 | 107 to 184 | 37 to 92 |
| the first survey | 1,910 to 2,257 | 2,717 to 3,306 | 684 to 791 | 908 to 1,379 | 491 to 830 |
| `return` | 1,918 to 2,182 | 1,406 to 2,497 | 1,000 to 1,363 | 1,252 to 1,890 | 928 to 1,522 |

**So the aim that commits be no slower is missed on the leader.** A commit costs it 0.02 to 0.2 ms more when warm, beside the 10 ms or more that a commit takes to replicate. It has to note and encode the rows, and no step of
that stood out in a profile. Heavy commands cost it more too, but [no longer on the decision thread](heavy-commands.md). On real processes at 100,000 VMs, the median pause was
9 to 13 ms against the release's 10 to 12 ms, in three runs each, and 10 to 24 ms against 9 to 14 ms in the evacuation's first seconds. `bench/log` and `bench/commands` were not run, since neither uses the live ledger.

## What went wrong, and what is left

- Followers first told hosts of every changed attempt, which included those whose costs alone were counted. The entry now lists the attempts to announce.
- At first every inventory was held, however small. The extra commit shifted the simulator's random numbers, and five scripted tests then came out otherwise.
  In one, `LinkLimitsTest`, a link took 848 MB against a bound of 820. Small inventories need no holding, and are now decided at once, so that finding has not been traced.
- An index that began to read a VM's derived size would have differed on followers, which first join a VM without deriving it. That was seen while merging, and not by a test, since the random logs did not yet shut VMs off.
- A rolling upgrade from 01ca5cef lost acknowledged commands. That unreleased build also called its log format 6, and its entries, which have no decision, were taken for held commands. Such an entry now stops the scheduler, with the reason.
- **The ledger grew, by about 1,750 lines,** where the aim was to shrink it from 15,100 to 14,200. No rule could be deleted, since the leader still runs them all. The gain is that the next changed rule adds no frozen copy.
  Later features took it to 19,600 lines. The evacuation's clock and pause are still in the settings and in a cell of their own, and not in its request.
- If storing rows throws, the scheduler stops, since it could only go on with other rows than its peers. Replay still derives states, so a bug there would stop every follower.
- The settings are one row, and are logged whole whenever one changes. With the most revocations that are allowed, that is 2.7 MB.
- Nothing yet lets two releases of format 6 agree on a new field. The first such field after a release needs format 7, though no frozen copy.

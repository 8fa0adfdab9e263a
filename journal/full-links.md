# Full links on separate machines

## The questions

One machine cannot hold 990 agents beside five schedulers that have two cores each to themselves. Its stalls are also injected, and real ones are not.

1. Where does such a leader's time go under commands and reads, after its predecessor is killed, and after every scheduler has lost power?
2. What share of the budgets do the changed leases carry there, beside b41f9d86?
3. How long does the whole hall then take, and do its pauses keep their limit?

Thirteen machines are the fewest that answer them: five of 2 cores for the schedulers, and eight of 8 cores for the hosts.
The machines were 2 ms apart, through tunnels that use their cores. Their hosts stole 6 to 28% of their time, and up to 56% of one machine's, in shares that changed by the minute.
So only large differences between two runs mean anything. Guests are stand-ins, and one real byte stands for 128. All runs together took 219 core-hours.

## The answers

- **The whole hall is no faster.** It took 1.357 times its limit with 16% stolen, against 1.340 with 14%. Seventeen pauses passed their limit, against six, and 539 attempts were aborted, against 101.
- **Commands no longer saturate the leader,** and a lost leader mostly costs far less.
- **Overbooking gains where single agents stall, and has shown no gain here.** [Its page](stalls.md) has the design.
- **A leader that loses a quarter of its time can all but stop the evacuation.** That happened in two of six runs of the new code, and may be a regression.

## The whole hall

Each column is one run of `kestrel` with `--shrink 10 --schedulers 5 --scale 128`, on different days. The limit is the time that the budgets need to carry each VM's memory once.
Both missed the shrunk deadline of 2,160 s, and broke `one-host` by long pauses. The other eight promises held.

| | b41f9d86 | 4e377913 |
| --- | ---: | ---: |
| **The evacuation** |  |  |
| VMs moved; source hosts | 9,000; 600 | 9,000; 600 |
| time, s | 2,309.1 | 2,337.9 |
| the limit, s | 1,723.0 | 1,723.0 |
| time over the limit | 1.340 | 1.357 |
| attempts aborted | 101 | 539 |
| fullest second, % of its budget | 98.2 | 97.8 |
| **Seconds until half, 90% and the last of the hosts reached a phase** |  |  |
| its first VM is admitted | 105.5, 329.0, 842.7 | 130.5, 331.5, 784.4 |
| its last VM is admitted | 2,149.6, 2,261.2, 2,307.5 | 2,131.6, 2,249.9, 2,327.8 |
| its last VM begins pre-copy | 2,150.1, 2,261.4, 2,307.5 | 2,132.2, 2,252.5, 2,333.1 |
| its last VM has ended pre-copy | 2,164.4, 2,289.6, 2,309.0 | 2,138.8, 2,317.8, 2,337.8 |
| its last VM runs at its destination | 2,164.5, 2,289.8, 2,309.1 | 2,139.0, 2,317.9, 2,337.9 |
| its last copy is dropped | 2,164.6, 2,289.9, 2,309.2 | 2,139.4, 2,318.1, 2,338.3 |
| the long tail, from 90% to the last | 19.3 | 20.0 |
| single VMs run at their destinations | 1,085.6, 2,016.8, 2,309.1 | 1,079.9, 1,985.1, 2,337.9 |
| **Single migrations: median, slowest 1%** |  |  |
| from admission to the first lease, s | 0.07, 3.71 | 0.17, 8.98 |
| from the first lease until it runs, s | 3.96, 26.32 | 4.26, 57.96 |
| pause, ms | 62, 207 | 76, 257 |
| **The source hosts' time until 90% had finished, %** |  |  |
| switching a guest over | 0.2 | 0.6 |
| sending | 2.2 | 2.5 |
| waiting for a rate, with a migration prepared | 1.4 | 1.7 |
| waiting for a migration to be prepared | 0.0 | 0.0 |
| waiting for its turn on the links | 88.9 | 86.3 |
| finished | 7.4 | 8.9 |
| **The machine's time until then** |  |  |
| cores | 74 | 74 |
| cores computing; idle; taken by the machine's host | 14.3; 48.9; 10.5 | 19.6; 41.4; 11.9 |
| cores of schedulers; agents; hypervisors; emulated links | 1.4; 6.0; 0.7; 0.5 | 1.8; 8.7; 0.7; 0.8 |
| % of the time that a thread waited for a core; for a disk | 12.4; 1.2 | 16.3; 0.9 |
| % of the time that the busiest disk worked | 10.8 | 7.1 |
| **The links' time, % of the limit** |  |  |
| memory, once | 100.0 | 100.0 |
| pages sent again, and aborted copies | 5.5 | 11.3 |
| frames, TLS and packets, less what compression saved | 1.1 | 1.5 |
| before the first lease | 0.3 | 0.3 |
| left to tenants, or no leader | 0.0 | 0.0 |
| kept back for bytes in flight | 9.8 | 0.8 |
| no migration could take it | 0.5 | 0.1 |
| waiting to change hands | 1.5 | 0.3 |
| leased and unused: the first 5 s | 0.0 | 0.0 |
| leased and unused: within 0.1 s of a stop | 5.9 | 0.3 |
| leased and unused: otherwise | 9.3 | 0.8 |
| overbooked, and unused or kept for what was not yet confirmed |  | 20.1 |
| the tail: too few VMs were left | 0.0 | 0.1 |
| the lanes' margin, ms: median, widest | 30, 50 | 50, 50 |
| **The last hosts, and the last VM of each** |  |  |
| host 1 from the end | waited 2,301.9 s with the links 80% full; sent 3.6 GiB in 7.3 s; attempts: 1 | waited 2,169.1 s with the links 84% full; sent 8.4 GiB in 168.8 s; attempts: 4 |
| host 2 from the end | waited 2,297.2 s with the links 80% full; sent 6.5 GiB in 11.7 s; attempts: 1 | waited 2,181.5 s with the links 84% full; sent 2.3 GiB in 156.4 s; attempts: 4 |
| host 3 from the end | waited 2,307.5 s with the links 80% full; sent 0.4 GiB in 1.4 s; attempts: 1 | waited 2,181.9 s with the links 84% full; sent 3.6 GiB in 156.0 s; attempts: 4 |
| % of the budget carried in the long tail | 69.1 | 57.3 |

The links were overbooked nearly throughout. They carried 83% of their budgets, against 80%, and aborted copies took that gain back. The last VMs were last because three of their switchovers had been given up.
After this run, overbooking was made to end sooner, and [the wait for a spell of stalls](stalls-in-a-switchover.md) was removed. The whole hall has not been run since.

## In turn with b41f9d86

Each run has `--shrink 20`, and five status reads a second. From 110 s on, three operators give two `move` or `cancel` commands a second in all. The leader is killed at 170 s.
At 215 s all schedulers are killed and lose their high-water marks, as in a power loss, and they start 5 s later. The run ends at 270 s. The last three rows are from a second set of machines.

| build | stolen, %: all; the first leader's | budgets carried, %: without commands; with | landings a second: without; with | longest time with no landing under commands, s | the same after the kill | first landing after the restart, s | before the kill: stopped guests given back; pauses past 300 ms |
| --- | --- | --- | --- | ---: | ---: | ---: | --- |
| 4e377913 | 16; 17 | 71; 56 | 6.5; 4.9 | 8.7 | 4.5 | 20.9 | 33; 0 |
| b41f9d86 | 11; 4 | 80; 86 | 7.6; 7.9 | 1.5 | 13.6 | over 50 | 4; 15 |
| 4e377913 | 15; 19 | 61; 53 | 3.9; 5.7 | 4.4 | 3.5 | 21.2 | 140; 2 |
| b41f9d86 | 12; 5 | 78; 74 | 7.0; 7.2 | 4.3 | 11.5 | over 50 | 15; 3 |
| 4e377913 | 14; 24 | **23; 27** | 1.3; 1.1 | 7.8 | 5.0 | 24.8 | 16; 1 |
| b41f9d86 | 13; 28 | 63; 27 | 5.5; 1.3 | 25.6 | 23.9 | over 50 | 4; 0 |
| b41f9d86 | 15; 7 | 64; 62 | 5.7; 4.4 | 11.7 | 25.2 | over 50 | 57; 1 |
| a99399e4 | 16; 8 | 67; 72 | 5.3; 6.7 | 2.7 | 7.2 | 27.1 | 65; 7 |
| b41f9d86 | 21; 6 | 64; 47 | 5.7; 3.9 | 8.1 | 19.7 | over 50 | 39; 3 |
| a99399e4 | 24; 10 | 62; 68 | 5.1; 6.7 | 4.3 | 4.0 | 23.4 | 74; 5 |
| b41f9d86 | 28; 2 | 61; 64 | 3.3; 5.5 | 1.9 | 23.5 | over 50 | 229; 12 |
| a99399e4 | 28; 25 | **17; 34** | 0.8; 1.4 | 12.0 | 30.5 | 23.2 | 43; 6 |

Two restarts of the new code caught a guest stopped. They ran 6.4 and 6.8 s later, which misses the 5 s that the audit allows. The second landed at its destination, and is not counted as the first landing above.

In both runs in bold, few guests were stopped, so the open migrations waited and the links went unrouted. The first stayed overbooked all the while, because a trial with no full link counted as passed.
That is mended (`OverbookingTest.plainLeasesReturnOnceNoLinkIsFull`). The second was on plain leases, so the mend does not explain it. `StopGate` is the likely cause, and it was not traced.
b41f9d86 carried 63% under a leader that lost as much time, until the commands began.

## What each change gained by itself

| change | measured | before | after |
| --- | --- | --- | --- |
| [Commands change the queue in place](commands-in-place.md) | budgets carried on the 13 machines under commands, with 7% stolen; one run each | 69 to 82%, and 33% once | 87 to 94%, as with no commands |
| [A new leader is warm, and counts its long turns](recovery.md) | no landing after a kill, likewise | 27.3 s | 4.1 s |
| Overbooking | switched on and off every 10 s within one run, by a patched build; 12% stolen | 84.8% carried | 85.5% |
| | the same run: stopped guests given back; pauses past the limit | 13 of 527; 0 | 31 of 499; 6 |
| All changes | `bench/lab-night --stall 0.15` on 32 cores, in turn with b41f9d86: ratio | 1.797, 1.398, 1.389 | 1.236, 1.202, 1.175 |

The first run of that benchmark's old build had many of its cores stolen. The six long pauses of the switched run were one moment's, in which the wait for spells was on as well.

## Wrong guesses

- That `--stall` stands for real stalls. It freezes single agents and spares the leader and the links. Real stalls hit a whole machine, and the leader too, and overbooking needs a prompt leader.
- That runs in turn would tell two builds apart. One pair gave 93.5% against 88.1%, and the trace then showed that the change had never been in force. Only switching within a run was fair.

## What stands in the way

| aim | reached | what stands in the way |
| --- | --- | --- |
| 1.12 with `--stall 0.15` | 1.18 to 1.24 | Pages sent again and frames take 7 to 8%. The room's tolerance of 20 ms [bounds the rest](stalls.md#the-limit-is-the-room-and-not-the-budget). |
| 95% carried, and 1.12 for the whole hall | 93.5% with 6% stolen; 83% and 1.357 with 16% | A stalled lane's rate must go to others within 20 ms, through a leader that stalls as well. Aborted copies and pages sent again took 11%. |
| no pause past its limit | 17 of about 9,500 | A stall that begins after the stop. QEMU [cannot keep the copy](stalls-in-a-switchover.md#why-an-overrun-still-costs-the-whole-copy) of a switchover that is given up. |
| 3 s with no landing under commands | 2.7 to 12 s | With no commands and full links, large groups already leave gaps of 5 s. |
| 3 s after a kill; 10 s after a restart | 3.5 to 7.2 s, and 30.5 once; 21 to 27 s | The old leases' 1.67 s and the stop gate's caution. After a power loss every agent joins anew, in an entry of its own, and every copy begins again. |
| `bench/full-link`, and `status` in 25 ms | missed | See [fast links](fast-links.md) and [status reads](status-reads.md#reads-that-swept-the-hosts). |

# Fresh small sites, and the reference nights

Both ran at d139423a. The reference nights ran again at 884b488f, and printed the same.

## The reference nights

`bench/nights --shared DIR targets` broke nothing. Seven ratios are those that de4e641b's manual gives, to the last digit. `write-heavy` went from 1.0910 to 1.0905, and `write-heavy-real` from 0.6286 to 0.6283.

## 200 sites

They had 4 to 24 VMs, up to three target halls, disks, stores and dedicated resources, exact inputs and no faults (seeds 440001 to 440200 of the model-written generator of
[the earlier runs](../bugs/small-hall-with-disks-ends-past-its-doubt.md)). Each was planned and then simulated.

192 fitted. None of those left a VM or ended after `time_s` plus `doubt_s`. No plan or night overfilled a host, and every promise held.

Two of the other eight had a window with too little in hand, and six had blocked VMs. Five of those were for writes, and in one the night left one VM where the plan left four. The sixth had no room for one VM, though a placement exists
([known](../bugs/rack-spread-blocks-vm-in-empty-hall.md)).

# A program's runs

**The problem.** A host must get no guest, and no second run of the `--when-empty` program, while a run may still work there. That has to
hold across signals, repeats, two drains and two machines. A lock on one machine, named for the drain, held for none of them.

**The choice.** The log has each run, by host and by an id, from before it starts (`ProgramRuns`). The leader first checks that the host is
empty. The run ends in the log only on proof or on the operator's word. The proof is a lock's file, named for that id, which exists only on
the machine that started the run, and which nothing holds any more (`LocalRun`). The lock is taken before the cluster is asked, so there is no
moment at which a logged run looks ended.

| option | why not |
| --- | --- |
| Name the local lock for the host | Another machine does not see it, and `--end` would still give the host guests. |
| A lease that the command renews | A program outlives its command, so time says nothing of it. |
| Trust any command of the same user and machine name | Containers and clones share names. The file cannot be mistaken. |
| Only a waiting shell holds the lock | Ctrl-C can end a script whose child, which writes the firmware, lives on. |
| Every descendant holds it, always | A daemon that a sound program leaves behind would keep the host for ever. So a program that ends by itself unlocks for all. |

**Cost.** Two more commands in the history for each host. If the machine of a run is lost, its host waits for `--program-ended`. Work that a
program leaves running on another machine is beyond any of this.

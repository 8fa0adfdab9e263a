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

## Finding what a run left behind

**The problem.** After a program was killed, a daemon of it that had closed the locks, left its session and cleared its environment
went unseen, and its host was given guests while that daemon still worked. `LocalRunTest` showed it with `env -i setsid`.

| option | result |
| --- | --- |
| A control group for each run | Not built. An operator's shell has no delegated control group unless systemd's user manager runs, and a container often has none. |
| A waiting parent that is a subreaper | Not built. The hang-up or `kill -9` that cuts the program short takes that parent too. |
| Always hold the host until `--program-ended` | Not built. Each Ctrl-C would then need a person's word, where a proof exists. |
| **A mark in the limit on file locks** | Chosen. `RLIMIT_LOCKS` has not been enforced since Linux 2.4.25, is inherited through `fork`, `exec` and `setsid`, needs no privilege to lower, and shows in `/proc/PID/limits` to every user. The test passes. |

The two older searches stay, since `sudo` and `su` may reset limits. The test gives each of the three a case that only it finds.
A process that resets its limits, leaves its group and clears its environment as well is a service of its own, like one that the program asks systemd to start.

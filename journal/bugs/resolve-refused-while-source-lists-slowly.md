# `resolve` is refused while the source is slow to list its guests

Found by `checks/idle-guests --seed 77 --trials 36` on four crowded cores, with 25 idle guests on the source.

**How it shows.** A destination lost power just after Finish, so the VM was rightly in doubt. For two minutes, each of 18 runs of `waves resolve` answered
"a1 does not answer, so it is not known to hold its copy". That agent was connected, and moved the next guest at once. The same trial with one guest passed.

**Cause.** The real listing was not timed, but a simulated one of 4 s shows the same refusal. `Resolutions` asks for a new listing with each command, and waits `RELISTING_S`, 2 s, for it.
An agent reports its hypervisor as silent only after `Census.SILENT_AFTER_S`, 5 s. A listing that always takes between the two is neither there nor given up,
and to repeat the command only asks for another. Nothing in this is particular to paused guests.

**Fix.** The command waits up to 9.5 s for a source that is connected, until its listing has come or has been given up. That covers a listing that was already under way and the fresh one,
and stays within the 10 s for which a follower forwards a command. It still waits only 2 s for the other hosts, whose silence refuses nothing.

**Test.** `DoubtTest.aWordWaitsForASourceThatIsSlowToListItsGuests`. `checks/idle-guests` was not run again.

# Somebody's write just after a move's last one passes for the move's own

**Partly open. Found by** reading the [pulse](returning-destination-deletes-a-running-guests-disk.md) that was to mend it.

**Cause.** A restarted agent knows only to within 5 s when its stream last wrote a copy, and `cp -p` sets a file's time back. A copy that was written in those 5 s is taken for a seed,
and deleted with it. One that `cp -p` wrote later is set aside. A source sets its image aside in both cases. A file that is open is left.

**Tried.** The pulse, and then [exact times](cut-off-destination-deletes-a-disk-that-was-copied-cold.md), which an agent that lives can keep. One that dies in a write cannot note when that landed.
The time of a change would show `cp -p`, but libvirt changes it too, with each owner. Leaving every doubtful copy would block a VM at each death of an agent.

**Fix.** The question was wrong: no time shows who wrote, but an exact time does show that nobody did. Each end now notes its images' exact times when its own writes
have all landed: the destination in the pulse at each rest, and the source after its last round. An agent that has restarted trusts an image only if the time is still that one.
Any other is set aside as *kept*. It is listed so, `--delete-all` leaves it, and it is never reused as a seed. It loses the guest's name, so it blocks no VM.

**Weighed.** Keeping every copy after a restart needs no note, but would cost a quiet disk its whole seed. Reusing a doubtful copy once the source offers the disk again would spare
the busy ones too, but would overwrite what the rule is there to keep.

**Cost.** A destination whose agent dies in mid-write of an attempt copies that disk again, beside the kept one. A seed that no attempt has lent has no guest's name, and goes on as before.

**Second fix.** An agent that lives still took any write in a stall of under 30 s for its own, and one within 5 s of its last. But its stream writes a copy under the hidden name, and inotify reports a write
to the folder of the name by which the file was opened. So the agent watches the guest's name (`NameWatch`). A write under it stops the stream at once, and the file keeps that name.
The price is an event for each write of the other guests in that folder, while an attempt lasts.

Giving the copy the guest's name only while QEMU opens it was weighed again, and not built. QEMU opens the name a second time when it takes the disk over, NFS renames a file that is unlinked while it is open,
and AppArmor judges an open file by its present name. None of that could be tried here.

**Left.** The kernel reports only this host's writes. A write from another host of a store, or to an RBD image or a device, still passes for the stream's own in those two windows.

**Tests.** `OwnWritesTest.aWriteUnderTheGuestsNameIsNeverTheStreamsOwn`. `andNorIsOneFromAnotherHost` is expected to fail. For the first fix, `DiskIdentityIT.aDestinationKeepsCopiesThatSomebodyMayHaveWrittenInAGap` and the two after it, and `SeedingTest.anImageThatItsAgentKeepsIsDeletedOnlyByName`.

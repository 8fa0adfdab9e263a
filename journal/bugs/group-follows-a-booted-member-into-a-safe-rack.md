# A group followed a booted member into a rack that was called safe

**Fixed. Found by** three trials of `bench/faults`, each with a cause of its own. They were traced with the `rows` lines that a trial's transcript now has, which show each change of a VM's rows and goal.

| trial | what happened | cause | rule now |
| --- | --- | --- | --- |
| mixed 88200139 at f27cda07 | After `cancel --all`, a dead member was booted in the evacuated hall, in a safe rack. Both mates were sent to that hall with no command. | A drain had once moved that member within the other hall. Its row kept only the host that it had left, so after the boot it looked as if that drain had taken it across, and a group follows such a member. | The row also has the hall to which the drain took the VM, and a member leads its group only while it is there. |
| drains 89110056 at 9758d54c | A group rightly followed a member that was booted where a drain was to take it, but one mate was sent to a host whose rack had been called safe. | That host was declared off. Old files then listed its dead guest again, so it did not count as empty when the evacuation was cancelled, and was not closed. | A guest that only files say runs again keeps no host open. When a group follows with no command behind it, a host whose guests have all turned up is closed too, since it may have been safe before their boot. |
| drains 89110029 at 9758d54c | One member of a staged group had crossed to hall c when another was booted in hall b. The rest went to b, and the first moved twice. | Of the allowed halls that held a member, the group took the first. | A hall to which a move has taken a member comes first. |

The first guess about 88200139 was wrong: the cancel had ended the dead member's part in the return, as it should.

**Test.** `BootedMembersTest`. Each of its four cases fails at 01ca5cef.

**Cost.** Mates that follow a member which was moved by hand into the hall that is being emptied may now be blocked, until `cordon --undo` opens a host. Their reason says so.

**Older records.** A drain's move that a release up to 7eb84657 recorded has no hall. The record gets the VM's last hall when the VM turns up in another.

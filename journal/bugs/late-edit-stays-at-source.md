# An edit after the stop stays at the source

**Open**, in part. Found by a reading of the libvirt driver.

**How it shows.** The definition and autostart are read for the last time in the pause. A `virsh edit` or `virsh autostart` at the
source after that, and before the source drops its copy, does not reach the destination. That is under a second, unless a
fault holds the switchover up. An edited definition is kept and logged. Autostart that is turned on is lost, and logged.
Turning it off changes nothing that can be seen, since the agent has already done so.

**Fixed part.** A definition that was kept so also kept an autostart that had been turned on since, and the source's next
boot would have run a second copy. That is now turned off. `LibvirtDriverIT.aDefinitionThatIsLeftAtTheSourceNeverAutostarts`
shows it.

**Why the rest stays.** libvirt cannot refuse a definition: on 11.3, `virsh define` succeeded even while the migration held its job. So the edit cannot be kept out.
A later reading only moves the gap, since the destination resumes on the log's word alone. To carry it after the commit,
the two agents would need an exchange that outlives the attempt, and a rule for a definition that was edited at both ends.
That was not built.

**Test.** `LibvirtDriverIT.anEditAfterTheStopTravels`, expected to fail.

# An edit after the stop stays at the source

Found by a reading of the libvirt driver.

**How it shows.** The definition and autostart are read for the last time in the pause. A `virsh edit` or `virsh autostart` at the
source after that, and before the source drops its copy, does not reach the destination. That is under a second, unless a
fault holds the switchover up. An edited definition is kept and logged. Autostart that is turned on is lost, and logged.
Turning it off changes nothing that can be seen, since the agent has already done so.

**Fixed part.** A definition that was kept so also kept an autostart that had been turned on since, and the source's next
boot would have run a second copy. That is now turned off. `LibvirtDriverIT.aDefinitionThatIsLeftAtTheSourceNeverAutostarts`
shows it.

**Fix.** libvirt cannot refuse a definition: on 11.3, `virsh define` succeeded even while the migration held its job. So an edit
before `READY` aborts the move, and a later one is sent after the landing, with any autostart that was turned on. The
destination takes it only from that move's source, checks it like any definition, and refuses it if its own was edited too.
With real agents, a `virsh desc --config` during the destination's Finish arrived, and the source kept nothing.

**Left.** An edit that is not taken within 5 s, as when the destination's agent has restarted, is kept at the source. It was only logged, and `waves disks` now lists a copy of it too.
Waiting longer would keep the source's rack from being safe. Keeping the edit with the schedulers was not tried: a destination can fit an edit to its own disks only while the agent that received the guest lives. To turn autostart off in the pause still changes nothing.

**Test.** `LibvirtDriverIT.anEditAfterTheStopTravels`, `aLateEditThatTheDestinationMustRefuseStaysAtTheSource` and `LateEditRelayTest`.
`autostartThatIsTurnedOffInThePauseStaysOff` is expected to fail. Autostart must be off by then, or a reboot would start a second copy, and
to turn it off again leaves no trace.

**Tried: remove only the link.** On libvirt 11.3, a domain whose link in `autostart` was deleted still showed "enable", so an owner's `--disable` would leave a trace. But after a
reload of the daemon it showed "disable" with nobody's order. The agent would then take a restart for that order, and lose the autostart of a guest that nobody touched.

# A late switch agent unplugged a guest that had come back

**Found by** `checks/nova`, in the 58th of its faults. All the records agreed, and the guest ran, but it answered no ping.

**Cause.** An earlier trial had killed the message queue, and one host's Open vSwitch agent then waited two minutes for a reply. Meanwhile the guest left
that host and came back. The agent woke, acted on the old news that the guest had left, and deleted its port. Nova's own migrations can meet the same.

**Fix.** After an arrival the driver plugs the guest's ports again, every 10 s for 15 minutes, until Neutron calls them active.

**Test.** `checks/nova late-switch` freezes the switch agents while a guest leaves and returns. A frozen agent also sends no heartbeats, unlike the one
that waited, so the check writes them into Neutron's database meanwhile.

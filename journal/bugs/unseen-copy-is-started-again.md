# An agent can start a guest that was booted on a silent host

**Open.** Found by a reading of the libvirt driver.

**How it shows.** A source loses power while autostart is held off. Without `resolve --host-off`, someone boots the guest on
another host, which has not listed it to the present leader. The source boots, and its agent starts a second copy.

**Why it stays.** Nothing tells that host from any other silent one. To wait for them all would leave every such guest off
while a single host of the fleet is down. libvirt's own autostart would start the guest too, and only locks on its disks stop either.

**Test.** `BelongingTest.aHostThatHasNeverListedIsWaitedFor`, expected to fail.

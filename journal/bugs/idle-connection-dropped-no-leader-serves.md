# A forgotten connection kept a useless leader in office

**Found by** a model-run test of the log. A firewall forgot a former leader's idle append connections. It won every
later election, and reached nobody.

**Cause.** Ratis keeps those connections for ever, and only failed polls, which use another, reset them.

**Fix.** `AppendLinks` closes them 3 s after a leadership ends. It also dials again a follower that answers polls but
for 1.4 s no append, with waits that double in case it is only slow.

**Test.** `QuietFaultsIT.aFollowerWhoseAppendsAloneAreSwallowedIsDialledAgain`.

**Cost.** A former leader pays a handshake when it leads again, as a first-time one does. Three more of Ratis's private
fields are read, under `RatisInternalsTest`.

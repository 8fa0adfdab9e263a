# A new cluster left a guest's autostart off

**Found by** a reading of the libvirt driver. If every scheduler started on an empty disk during a switchover, the source's definition kept
its label, and its autostart stayed off without a word.

**Cause.** Only an attempt's outcome settled a label, and the new log had no such attempt.

**Fix.** At its join, an agent looks for guests here that are owed autostart by an attempt in which it takes no part. Each is marked as
withheld, so it gets autostart back once the leader says that it belongs here. Nothing is resumed or started. A domain that is shut off at the join keeps its label, until a later join or move.

**Test.** `LibvirtDriverIT.anAutostartThatNoLogWillSettleComesBackOnceTheGuestBelongsHere` covers the driver. The join was tried with real
processes and a label written by hand: autostart stayed off before, and came back after.

**Cost.** One more reading of the stored definitions at each join.

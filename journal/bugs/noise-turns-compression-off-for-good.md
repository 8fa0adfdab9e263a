# After an attempt that ended in noise, the guest was sent raw

**Found by** a model-run test of streams. An attempt was aborted in a stretch that did not compress, and the next took 127 MB in place of 32.

**Cause.** A stream's last half second replaces the guest's sample. A move goes on trying if the memory has compressed before, but it forgot that with its attempt,
and a raw stream measures nothing.

**Fix.** That knowledge is kept with the guest's estimates, until its next sample.

**Test.** `CompressedNightsTest.anAttemptThatEndsInSuchAStretchIsFollowedByACompressedOne`, whose night took 99 s.

**Cost.** A core may be spent on memory that no longer compresses. As within an attempt, a move that is faster than one core can compress does not try.

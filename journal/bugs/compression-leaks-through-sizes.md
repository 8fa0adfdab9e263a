# Compression can leak a guest's memory through sizes

**Open.** The manual has stated the risk since compression was added.

**How it shows.** Two pages, one with a 32-digit token and one with a guess at it, compress to 66 bytes if the guess is
right and to 88 if it is wrong. That is the agents' own codec at its usual effort. Status gives a move's bytes on the
wire exactly, and the link shows them too.

**Cause.** A batch holds many pages, and compression is on by default.

**Left to do.** Measure it with real guests, as a viewer and on the link. Padding a batch only raises the number of
guesses needed, so the likely fix is to compress only where the files ask for it. The README's night then takes five
hours, not 2 hours 10 minutes.

**Test.** `SizeLeakTest`, expected to fail.

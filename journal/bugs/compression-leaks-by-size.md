# A compressed stream's size tells something of a guest's memory

**Open. Found by** reading. Compression is off unless the files ask for it.

**Why no fix exists.** A stream that is shorter for some contents than for others tells them apart by its length. Padding every stream to the longest
removes the leak and the whole gain, and that is the default. Padding in steps leaves a leak at each step's edge, to which chosen text can push a guest.

**Test.** `SizeLeakTest.aCompressedStreamsSizeDoesNotTellARightGuessFromAWrongOne` is expected to fail.

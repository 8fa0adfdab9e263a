# On several channels, a guest's empty pages kept the old data of its memory file

**Found by** a model-run test of multifd channels. Hundreds of pages that the guest had zeroed held what the destination's file held.

**Cause.** When a multifd channel first reports a page as empty, the destination's QEMU writes nothing, because it takes its own memory to be empty. That is untrue of memory that is mapped from a file, and of a ROM.

**Fix.** The source sets `zero-page-detection` to `legacy`. Empty pages then go on the main channel, where the destination clears each one. The other choice was one channel for any guest with a memory file, which would have missed the ROMs. The leader gives the source of an earlier release one channel.

**Cost.** QEMU's main thread looks for empty pages, as it does with one channel. The effect on the rate was not measured.

**Test.** `QemuOwnershipIT.anEmptyPageKeepsNothingOfItsDestinationsMemoryFileOnSeveralChannels`.

# Readers that had vanished kept their places among the 32

**Found by** a model-run reading of the API. A reader of events whose machine dies, or is cut off, sends no reset. Its
stream went on until TCP gave up, which takes about 15 minutes, so a reader on a flapping path could use up every place.

**Cause.** A heartbeat is one byte, so no write ever blocks, and the server's idle timeout never fires.

**Fix.** A followed stream sets `TCP_USER_TIMEOUT` to 30 s. To end the oldest stream when all places are taken would
need no native call, but 33 sound readers would then drop each other in turn.

**Test.** `EventsIT.theKernelIsToldToDropAReaderThatVanishes`. It checks the option, since loopback loses nothing.

**Cost.** Schedulers on macOS still wait for TCP.

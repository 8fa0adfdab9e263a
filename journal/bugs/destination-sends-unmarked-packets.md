# A destination's first packets were not marked

**Found by** a model-run reading of the code.

**Cause.** A connection was marked as lower effort only once it had been accepted. Its SYN-ACK, and what the kernel
acknowledged before that, went as ordinary traffic. The JDK cannot mark a listener.

**Fix.** The listener is marked through the C library, and Linux hands that on.

**Test.** `KernelSocketTest.aListenersMarkIsOnAConnectionBeforeItIsAccepted`. In a network namespace, a packet filter
counted one unmarked packet of a stream before the fix, and none after it.

**Cost.** An agent that does not listen on loopback loads the JDK's foreign linker as it starts.

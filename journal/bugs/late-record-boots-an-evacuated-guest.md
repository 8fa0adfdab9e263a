# A destination that came back booted a guest that had been evacuated

**Found by** a model-run reading, and then on a real cloud.

**How it showed.** A destination died between a landing and its record, and the server was evacuated. At its return it started a second QEMU, which only the image's lock stopped. The server was left in `ERROR`.

**Cause.** The order to record the landing had waited in its queue.

**Fix.** The driver refuses that order once the server has been moved since, and undefines its dead copy.

**Test.** `checks/nova evacuate-after-landing`, which failed before.

**Cost.** Two more reads of Nova's database for each landing.

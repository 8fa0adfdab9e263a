# A survey passed a guest with a local config drive

**Found by** a model-run test of the OpenStack connector. The guest was seeded, failed three attempts, and only then was blocked.

**Cause.** A survey asked only about the CPU of one of Nova's guests, since Nova provides the rest. It does not provide that drive.

**Fix.** The survey also asks each destination for every read-only image in a local disk folder. That costs one question for each such guest.

**Test.** `checks/nova --local config-drive`.

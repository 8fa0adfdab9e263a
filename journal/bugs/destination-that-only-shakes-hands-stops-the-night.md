# A path that drops only large packets stops the night

**Found by** a model-run test of the QEMU driver. With unequal MTUs to one destination, its moves were not given up in
177 s, and took the link's whole room (3 of 3).

**Cause,** as read from the code. `Receipts.watchAnswers` counts the handshake of each new connection as an answer. Only
acknowledged payload should count.

**Fix.** [Only delivered memory counts](../stuck-copies.md). Behind the same path the attempt was given up 46 s after its destination started.

**Test.** `StuckCopiesTest`, whose lanes are answered and deliver nothing.

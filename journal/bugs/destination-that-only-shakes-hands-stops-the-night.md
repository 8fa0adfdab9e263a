# A path that drops only large packets stops the night

**Open. Found by** a model-run test of the QEMU driver. With unequal MTUs to one destination, its moves were not given up in
177 s, and took the link's whole room (3 of 3).

**Cause,** as read from the code. `Receipts.watchAnswers` counts the handshake of each new connection as an answer. Only
acknowledged payload should count.

**Fix.** None has been tried.

**Test.** `checks/known/drivers/destination-that-only-shakes-hands-stops-the-night` is expected to fail.

# Bytes that a cut held landed long after the budget was lowered

**Found by** a model-run check of the clients' record. The halls were cut apart for 14 s in mid-copy, and the budget was
lowered meanwhile. As the cut healed, the destination's last answers arrived on a budget of 0. If the source's agent was
also frozen, so did its whole queue: 83 MB on a budget of 12.5 MB/s.

**Cause.** Only a running source reset a stalled lane.

**Fix, in part.** A destination resets a connection that has carried memory and is then silent for 2.5 s. Its kernel
drops the answers that it holds, before a lowered budget is due. With no freeze, nothing lands any more.

**Test.** `StreamTest.aDestinationResetsAConnectionThatFallsSilentAndTheStreamGoesOnLater`.

**Cost.** A move that rests for over 2.5 s makes a new handshake when it goes on, and its agent may log one
`lane failed`. After a pause of 8 s, the first second carried 5.5 to 6.5 Gbps of 6.9.

**Still open: a source that is frozen and cut off.** Its kernel holds the queue, and nobody can reach it. The reset did
not help in the lab, whose relay hands over all that it holds before it learns of the reset: 80 MB still landed. Real
TCP should send one segment and be reset, but that was not measured. Refusing the lower budget would leave every other
source on the higher one. What is left to try is to apply it at once, but answer that it is not yet in force while
silent sources hold more than it allows. That needs a third kind of answer in the API.

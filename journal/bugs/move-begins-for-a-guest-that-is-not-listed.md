# A move began for a guest that its host had just said it lacked

Found by `bench/faults`: seed 23932, once the audit judged the moves of dead guests again.

**How it showed.** A host came back without a guest. A move of that guest was admitted, and an empty copy was started for 40 ms.

**Cause.** The log takes a listing in only once that host's earlier moves are settled, and admission read only the log.

**Fix.** The leader admits no move whose source's latest listing lacks the guest.

**Test.** That seed, in `SimulationTest`. Two scripts of it missed the 0.2 s in which it happens.

**Cost.** A VM that has just landed waits for its new host's next listing before it moves again.

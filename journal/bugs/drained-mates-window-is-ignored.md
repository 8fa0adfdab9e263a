# A member crossed before the window of a mate that was being drained

**Found by** `bench/faults --drains 8501552` at a13b9110, and again by two later trials.

**How it showed.** A group was found in two halls. One member had a `not_before`, and stood on a host that a drain was emptying within its hall.
Its mate crossed to join it before that time.

**Cause.** A member that stays in its hall moves alone, so both the planner and the ledger left it out of the group whose tightest window counts.

**Fix.** While a drain has a claim on a group that was found split, each member takes the latest opening of them all. A member that only
the drain concerns counts its seconds from that drain. Without that, the mate was blocked for want of an evacuation to count from.
A group that a move has split is left as it was, since its window had opened by then.

**Test.** `WindowsTest.aMemberKeepsTheWindowOfAMateThatIsBeingDrainedWithinItsHall`, for a night and for a second drain.

**Cost.** Such a group stays split until its window opens, as any found split does.

**What is left.** A date and a duration are compared on the drain's clock. If a group mixes the two, and a night began after that drain,
the member that crosses may take the earlier. No trial has shown it.

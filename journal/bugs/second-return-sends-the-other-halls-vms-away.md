# A second return sent the first hall's own VMs away

**Found by** a model-run test of [the fix that caused it](return-after-emptying-the-other-hall-does-nothing.md). Hall a was emptied and refilled, one VM of b was moved as a trial, and b was emptied. The next `return` took a's own VMs to b too.

**Cause.** Such an `evacuate` goes on within the first return, and the way back took every VM that had left b in it. The fix's test had even expected that.

**Fix.** It leaves out the VMs that the first return asked for, unless their group goes.

**Test.** `NextEvacuationTest.aHallThatIsEmptiedAfterAReturnHasAReturnOfItsOwn`, which now expects them to stay.

**Cost.** None.

# An evacuation filled a rack that a return had emptied

**Fixed. Found by** a model-run test of the core, with no fault. After `waves return`, hall-b's rack was called safe. An evacuation of hall-c into hall-b then sent guests into it.

**Cause.** Hosts were closed only if an `evacuate` request named them, and a return names none.

**Fix.** When a return from one hall is ended or given new files, every empty host of the hall that it leaves is closed. The return also notes its direction, so that the way out again opens them.

**The first fix noted the direction when the return began.** A model-run test of it found that a return which b41f9d86 had begun then blocked the next evacuation. It is now noted as the hosts are closed.

**Test.** `HostDrainsTest.theHostsThatAReturnHasEmptiedOpenOnlyToTheWayOutAgain`.

# Status said that a stopped guest ran on

Found by a model-run test of the drivers. A source was cut off from the schedulers just as it obeyed the order to stop.
The guest stayed paused, while status had it `MOVING` and then `WAITING`, and no alert fired.

**Cause.** The leader forgot its order when it called the switchover off, and counted a guest as stopped only on a report.

**Fix.** The order is remembered until the source reports from a time when it could no longer obey it. While that source
is silent, the guest counts as stopped, and status says that this is not known for sure.

**Test.** `DoubtTest.aSourceThatFallsSilentOnTheOrderToStopIsNotSaidToRunItsGuest`.

**Cost.** A guest whose source never heard the order, or resumed it alone, is shown as stopped until that source is heard.

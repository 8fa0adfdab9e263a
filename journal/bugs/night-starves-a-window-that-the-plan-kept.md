# The night starved a window that the plan had kept

**Found by** a model-run test of site files. With no fault and exact files, a VM missed its window in a hall that fitted.

**Cause.** There were two. Nothing held back a neighbour whose chatter took the room that the window needed. And a busy
move past its first round kept its rate, to save resent bytes, even from a VM whose window closed sooner. The rehearsal
had it give way.

**Fix.** `Stranding` has the neighbours wait if their chatter would slow a unit, and its window would then not hold four
copies. That factor is a margin, not a measurement. A busy lone move gives way to a window that presses and closes
sooner.

**Test.** `PlanAndNightTest.neighboursWaitForAVmWhoseWindowTheirChatterWouldCost` and
`aBusyVmGivesItsHostsPortToOneWhoseWindowClosesSooner`.

**Still open.** Those tests pass in the simulator, but on real processes v8 still missed its window in 2 of 2 runs, on two
cores of a busy machine. Why is not traced. `checks/known/tools/night-starves-a-window-that-the-plan-kept` runs it.

**Cost.** The neighbours wait for that window, which can lengthen the night. The busy move resends more. A declared
group that is catching up still goes before any window.

# A rack was called safe while a program was about to give it back

**Fixed. Found by** a model-run test of the core, with no fault. Under `drain --rack R --put-back --when-empty PROGRAM`, `waves racks` called the rack safe. The program ended, and the guests came back a second later.

**Cause.** `PowerOff` took every host that a drain has out for closed until a further command. The audit excused it, because the waiting `waves drain` sends that command itself.

**Fix.** Such a host is still empty for its drain, so the program runs. For its rack it is reserved, unless it is cordoned, an evacuation has closed it, or a drain with no program has it out too.

**Test.** `ProgramRacksTest`.

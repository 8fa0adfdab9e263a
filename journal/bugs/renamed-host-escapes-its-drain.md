# A host that was out took guests under a new name

Found by a model-run test of suspected faults. Files replaced b-1 by b-01, and the night moved a guest there at once.

**Cause.** Only cordoned hosts were checked for a rename.

**Fix.** A new host comes cordoned if a host that is out has gone from its rack, in these files or earlier ones, or if that rack
has gone too.

**Test.** `DrainReachTest.aHostThatIsOutTakesNoGuestUnderANewName`.

**Cost.** A host that really is new may need `cordon --undo`.

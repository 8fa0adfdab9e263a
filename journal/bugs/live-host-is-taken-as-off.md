# A live host is taken as off

**Open in part. Found by** a model-run reading of the journal. With its agent dead or frozen and its guests running, a host
could be declared off. Its rack was then called safe like any other.

**Cause.** Only a connected agent or an answered stream contradicted the word, and no answer showed what it rested on.

**Fix.** The leader dials the address at which the agent took streams. A kernel accepts for a frozen agent and resets for a dead
one, and either refuses the command. A firewall or a new owner of the address would do the same for ever, so `--anyway` gets
past it. A reset on loopback is ignored, since it comes from the scheduler's own machine.

A rack that is safe only by that word now says so wherever it is shown, and `racks.safe_on_word` lists it. When the agent
returns, the word lapses, the guests are found again, and `RACK_UNSAFE` is logged. A second copy that a wrong `resolve VM` made is paused.

**What cannot be fixed.** A host that is cut off, or drops the leader's packets, sends exactly what a host with no power sends.
Only its power supply could tell them apart, and `waves` has no access to that. Never calling such a rack safe would leave no way
to finish a hall with a dead host.

Also weighed: a witness process that holds a connection for a dead agent. It is no help against a cut either, and would outlive
every agent that is stopped on purpose.

**Tests.** `SignsOfLifeTest`; `SafeRacksTest.aRackThatRestsOnTheOperatorsWord…`; and
`aRackIsNotSafeOnAWrongWordThatNothingCanDisprove`, which is expected to fail. No reset from another machine was tried.

**Cost.** The command takes up to 1.5 s longer, and the API gains two fields.

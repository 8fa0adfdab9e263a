# An earlier command line cannot read upgraded schedulers

**Fixed for later upgrades. Found by** a model-run test of the operator's tools. That of 2427b3e fails on the states `UNKNOWN` and
`RESERVED`, and the upgrade steps replaced it last.

**Cause.** The client refused enum values that it did not know. It also refused a new field in an error's body.

**Fix.** Every answer is read by one reader, which skips unknown fields and reads an unknown state as its enum's default. Each
default is the cautious one: a rack or a VM is `UNKNOWN`, and a verdict `IN_DOUBT`. The verdict is the leader's, so a client needs
no knowledge of a new state to show it or to exit by it. `waves events` prints each line as it was sent.

**What stays.** Programs that are already out cannot change, so the command line of 2427b3e is upgraded with the schedulers.
To answer old clients in their own terms was not tried: it would keep code only for them. With `--json`, the other commands print
what they understood, so a new field is left out and a new state shows as the default.

**Tests.** `AnswersTest`, which also fails for an enum that joins the API without a default.

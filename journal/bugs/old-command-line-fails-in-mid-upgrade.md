# An earlier command line cannot read upgraded schedulers

**Open. Found by** a model-run test of the operator's tools. That of 2427b3e fails on the states `UNKNOWN` and
`RESERVED`, and the upgrade steps replaced it last.

**Cause.** The old client refuses enum values that it does not know.

**Left to do.** The old program cannot change, so the changelog now upgrades it with the schedulers. Answering old
clients in their own terms has not been tried.

**Test.** Its script in `checks/known`, expected to fail.

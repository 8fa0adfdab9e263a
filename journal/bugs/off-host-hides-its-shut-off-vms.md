# A host that was declared off hid its shut-off VMs

**Found by** reading the code.

**How it showed.** Its rack was safe, and its drain done, with no word of the VMs that were defined there.

**Cause.** Only a live listing named them.

**Fix.** The log keeps each host's first thousand, and every answer falls back on those.

**Test.** `ServedDisksTest.aHostThatIsDeclaredOff…`.

**Cost.** One entry whenever a host's shut-off VMs change.

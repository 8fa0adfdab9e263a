# The lab of real guests could end before its second fault

**Found by** a full run of CI. `QemuLabIT` counted one fault of two, though all eight guests had moved and every promise
had held.

**Cause.** The second fault is due at 10 s. Seven of the guests compress well, so the link needs only about 5 s, and
four nights without that fault took 13 to 23 s on five shared cores. The failed test took 21 s with its start. Its
output was not kept, so that its night was shorter than 10 s is inferred.

**Fix.** Five more guests are sent raw, which alone takes the link 10 s. A group's member and the Linux guest stay
compressed. The faults, their times and the assertions are unchanged.

**Test.** `QemuLabIT`.

**Cost.** Each of its two nights is some seconds longer.

# The lab of real guests could end before its second fault

**Found by** a full run of CI. `QemuLabIT` counted one fault of two, though all eight guests had moved and every promise
had held.

**Cause.** The second fault is due at 10 s. Seven of the guests compress well, so the link needs only about 5 s, and
four nights without that fault took 13 to 23 s on five shared cores. The failed test took 21 s with its start. Its
output was not kept, so that its night was shorter than 10 s is inferred.

**Fix.** A ninth guest is idle and sent raw, and alone needs the link until the last fault is due. The faults, their
times and the other guests are unchanged. A first try sent five of those raw instead, and a review rejected it for
testing less compression. A second grew every host to 2 GiB, and was rejected since memory that is counted twice would
then pass. Only the ballast's source and one destination grow, by its size.

**Test.** `QemuLabIT`.

**Cost.** Each of its two nights is 10 to 16 s longer.

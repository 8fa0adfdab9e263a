# A late night that was given up turns green

**Open. Found by** a model-run test of the fixes to drains. After the deadline the night is cancelled, and its last VM is shut down and resolved as gone. It then reads "Done", and `--watch` exits with 0.

**Likely cause.** `Dropouts.isOfNight` needs the scope that the cancel ends.

No fix has been tried, and it has no test yet.

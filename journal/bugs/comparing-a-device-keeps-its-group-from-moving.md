# The comparison of a shut-off guest's device kept its group from moving

**Fixed, and never released. Found by** a model-run test of [that comparison](../current-copies.md).

**How it showed.** A group had a running guest, and a shut-off one on a device of 16 GiB. After about 135 s both attempts were given up as not converging, and the comparison would have begun again.

**Cause.** The running guest was copied round after round while it waited, and an attempt may send only about ten times its memory.

**Fix.** What a group sends while a member's disks are compared does not count towards that limit.

**Test.** `LongComparisonTest.nobodyInItsGroupIsStoppedOrGivenUpMeanwhile`.

**What is left** (`comparison-of-a-device-is-not-planned`). The mate still uses the link, and may be throttled, for all that time. No forecast counts the comparison, and `disk_mb_s` does not pace it.

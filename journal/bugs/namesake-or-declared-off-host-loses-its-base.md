# A namesake, or a snapshot on a host that was off, lost its base

**Fixed. Found by** a model-run test of the fix for [other hosts' clones](move-deletes-the-base-of-another-hosts-clone.md).

**How it showed.** A store's image was deleted though a clone with the mover's name and another UUID rested on it. So was one that only a snapshot needed, on a host that had been declared off.

**Cause.** The mover's leftover definitions were told by name alone. And the log, which speaks for a host that is off, lacked the files that snapshots rest on.

**Fix.** The leader asks a host whose listing has another guest of that name to count it. A listing has the files that snapshots need, so the log keeps them.

**Cost.** A namesake that was defined since its host's last listing, at most 20 s ago, still passes for a leftover when the image is set aside. It is seen before the deletion.

**Tests.** `ImagePollsTest.aGuestThatOnlySharesTheNameOfTheVmThatHasLeftCounts`, and `LibvirtImagesIT.aSnapshotStillRestsOnABaseThatItsGuestHasLeft`.

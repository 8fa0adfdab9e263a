# An RBD image with an accent or a time in its name never moved

**Found by** a model-run test of Ceph.

**Seen.** Guests on `données` and `db-2026-11-05T0300` were blocked for good, with "`rbd info` failed".

**Cause.** The agent knew that an image is missing by finding its name in Ceph's error. It read that as ISO 8859-1, and cut each line at what looked like the time of a log entry.

**Fix.** Ceph's programs no longer log to their standard error, which is read as UTF-8. A failure is told by the errno at the end of its last line, so no name is matched, and none can imitate an errno.

**Cost.** None.

**Test.** `RbdMovesIT.anImageIsFoundMissingWhateverItsName`.

# `waves certs` let the operator that it had made expire

**Found by** a model-run test of upkeep. The install page's command, repeated on day 730, renewed the schedulers and not
`operator:admin`. From day 825 every command failed.

**Cause.** The command looked only at users that were named, and named `operator:admin` itself only in a new folder.

**Fix.** It renews every user whose file is in the folder. A renewal keeps the date of issue, so it lets no revoked user in again.

**Test.** `MainTest.certsRenewsEveryUserThatItsFolderHolds`.

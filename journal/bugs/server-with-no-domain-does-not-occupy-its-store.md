# A server that never had a domain did not occupy its shared store

**Found by** a review of [the rule for idle servers](../idle-servers.md), which accepted it.

**How it showed.** Nova had a stopped server whose last start had failed before `waves` was installed. Its disk was on a shared store, and that store's rack was called safe.

**Cause.** Storage was counted only from what agents had seen of a domain.

**Fix.** Such a server makes every store and disk server unknown, until it is started, deleted or left. Racks that hold no storage are not affected, which was the objection to calling it unknown.
The servers are looked through only when a store is otherwise unused.

**Cost.** A failed build that Nova keeps on a host holds up the racks of all stores. The reason names the server and the command that frees them.

**Test.** `IdleServersTest.oneThatNeverHadADomain…`.

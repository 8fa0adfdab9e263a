# One viewer's connections shut every operator out of the leader

**Found by** a model-run test of b41f9d86 on real processes. Class names are those of that release.

**Fault** One read-only certificate, at one address, polls `/v1/status` on the leader over 2,500 to 3,500 connections, as a dashboard with a leaking pool would. It is paced, and gets 429 as documented.
An operator with another certificate and address then runs `waves pause`. Expected: the pause is committed. Got: "No leader answered within 30 s", exit 1, for as long as the viewer goes on.
The leader's `/healthz` and `/v1/replica` do not answer either. It keeps the lead, since the log has its own port. So no command can reach it, not even one that revokes the viewer.
It showed in 3 of 3 runs. With 300 connections (`CONTROL=1`), or about 1,800, the pause takes under 3 s.

**Promise.** api.md, Limits: "Other clients are not delayed", and "one client cannot shut the others out". The known issue on floods covers only many addresses, handshakes and bad credentials.

**Cause** `ApiServer.connector` has one `NetworkConnectionLimit` of 2,048 for all clients, and stops accepting when it is reached. `Turns.await` holds each refused request for a second and keeps its connection open,
so the limit's idle timeout of 1 s hardly ever frees a place, and the flood's own waiting connections take those that come free.

**Fix.** `ApiConnector` never stops accepting for one address. It gives an address three quarters of the free places, and a client half, and paces each address's handshakes. See [clients' shares](../client-shares.md).

**Cost.** One client can no longer have all 2,048 connections, and a surplus one is closed where it used to wait.

**Test.** `ClientSharesTest.aFloodOfConnectionsLeavesSomeForItsAddressAndForOthers`.

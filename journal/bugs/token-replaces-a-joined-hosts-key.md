# A token's holder could pose as a host that had joined

**Found by** a model-run reading of [joining](../joining.md). A token that leaked within its life gave a certificate for any host that it
named. That agent displaced the true one, was believed about the host, and received its guests' memory.

**Cause.** Joins were not logged, so nothing knew that a host had a key.

**Fix.** `HostKeys` holds the digest of each host's key: from its first use of a token, or from its agent's connection if its
certificate was handed out. A token gets a certificate for that key alone, which is worthless without its private half. Revoking the host
frees it.

- `waves join` offers both the key that it has and a new one. So a repeat keeps the key, and a join after a revocation never
  certifies the one that may have leaked.
- It stores the new key before it asks, since the answer may be lost.
- An upgraded log knows which hosts have joined, but not their keys. Until its agent next starts, such a host
  proves its key by the certificate that it has. The first fix refused it, which a model-run test of that change found.

| also considered | why not |
| --- | --- |
| A token that is good once | One token serves a whole hall, and a lost answer would spend it. |
| Let a token that is newer than the key replace it | Every later `invite --host '*'` would open all hosts again. |

**Tests.** In `JoinIT`, `aTokenCannotReplaceTheKeyOfAHostThatHasJoined` and the two that follow it.

**Cost.** A join needs the leader, and one entry. A host that is installed anew must be revoked first.

## A host that has yet to join

A token can now name a host's key: `waves join --print-key` makes the key and prints `HOST@sha256:DIGEST`, which `invite --host` takes. The key is part of the name, and not a new field,
so a scheduler of an earlier release refuses such a token and cannot ignore the key. Test: `JoinIT.aTokenThatNamesAKeyIsOfNoUseOnAnotherMachine`.

A token with plain names stays a bearer token, and `aTokenIsOfNoUseOnAnotherMachine` is still expected to fail. The true host and a thief send the same request, so a default needs a second witness:

| witness | why not |
| --- | --- |
| the request's address, against the host's name in DNS | Hosts' names need not resolve, and a host may reach the schedulers through another interface or NAT. The documented installation would fail. |
| keys in every token | The documented installation makes one token for a hall before any host has run a command. |

# A slip in a store's `racks` made its real rack safe

**Found by** a model-run test of the manual. With `racks: [r-1 r-2]`, both racks were called safe while the store served a guest.

**Cause.** Any rack that held no host was taken, in silence, for one that the store has to itself.

**Fix.** `RackNames` refuses a name that has a host's rack among its parts, or that has the same numbers as one and nearly the same
letters. Any other is the store's own rack, and every command that reads the files says so.

| also considered | why not |
| --- | --- |
| Refuse every rack that holds no host | Racks of storage alone are common, and released sites name them so. |
| The usual distance between names | `rack-11` is one slip from `rack-1`, and is a sound name for a rack of storage. |

**What no check can see.** A wrong number is as good a name as the right one, whether or not that rack holds hosts. A store whose
server has an agent is still found by its address.

**Tests.** In `SiteReaderTest`, `aStoresRackThatIsASlipForAHostsIsRefused` and `aRackThatAStoreHasToItselfIsTakenAndNamed`.

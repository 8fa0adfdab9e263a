# Emptying a store deleted the base of a clone on another host

**Fixed. Found by** a model-run test of linked clones on real libvirt, and for RBD images by a model-run test of Ceph.

**How it showed.** The owner of the base landed first, and its image was set aside. The shut-off clone could then neither start nor move, and `--delete-all` deleted its base.

**Cause.** An agent knew other hosts' guests only by their locks, and a shut-off guest has none.

**Fix.** The leader asks every host of the store, before the image is set aside and again before it is deleted. See [Who needs an image](../who-needs-an-image.md).

**Cost.** Settling a move off a store waits for that answer, for 3 s at most. While a host that may have the store is silent, the old images keep their names. The protocol has two new messages.

**Tests.** `ImageUsageTest.anImageOnWhichAnotherHostsGuestRestsKeepsItsNameForGood`, `ImagePollsTest` and `OlderAgentsDeletionsTest`.

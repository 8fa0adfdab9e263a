# A host that mounted a store without `--store` lost the bases of its clones

**Fixed. Found by** a model-run test of the fix for [other hosts' clones](move-deletes-the-base-of-another-hosts-clone.md).

**How it showed.** Three clones named their bases by a link, by a relative path, and only in a snapshot. The owners of the bases moved, and `--delete-all` deleted all three.

**Cause.** The leader asked only the hosts whose agents had the store. It judged the others by hashes of their listed paths, and took a miss for a proof.

**Fix.** Every host is asked. One that lacks the store cannot tell where it is mounted, so it takes for the image any file outside its own stores whose name ends as the image's name in the store does. A host that cannot be asked is a doubt if it has shared files of no known store.

**Cost.** Every poll reaches every host, and a domain that cannot be read on any of them makes the image wait. An unrelated file of the same name keeps an old image in place.

**Tests.** `ImageUsageTest.aHostThatWasNotToldOfTheStoreKnowsTheImageByTheEndOfItsName` and `ImagePollsTest.aHostThatWasNotToldOfTheStoreIsAskedToo`.

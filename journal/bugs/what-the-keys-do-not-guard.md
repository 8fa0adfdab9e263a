# What the keys do not guard

**Open. Found by** reading. No change was built, for these reasons.

| what | why it stays |
| --- | --- |
| The data folder is not encrypted. | A scheduler must start unattended, so its key would lie on the same machine, readable by the same user. |
| A viewer reads the whole inventory. | Status and the page are made of it, and there are no tenants' roles. |
| A leaked root key needs new credentials everywhere. | Nothing else is trusted, so its thief could sign a change of root too. |
| The packaged libvirt agent reads every file. | It needs that for images' headers, and a member of libvirt's group can have any file read anyway. |

`ReplicasIT.aDataFolderTellsItsReaderNoNames` is expected to fail.

Two of these have no fix. Whatever an unattended scheduler can compute from its machine, so can a reader of that machine; a key from outside is disk encryption, which the
system offers. And a root key's thief can make every message that its owner can, so no rule of a peer tells them apart.

The other two have designs, and neither was built. Scopes for viewers need a tenant for each VM, which the files do not have, and a filter on every view. A small privileged reader of headers would
take `CAP_DAC_READ_SEARCH` from the agent, but it gains nothing while the agent is in libvirt's group, which every move needs.

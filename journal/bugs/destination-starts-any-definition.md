# A libvirt destination started any definition that a source sent

**Found by** a model-run review of the manual, which admitted it. One agent's key was root on every other host.

**Cause.** The XML went to libvirt unread.

**Fix.** `DefinitionCheck` passes only listed sections, devices and kinds, and only paths on shared storage or that the
system provides for guests. It checks the live domain and the stored definition, and libvirt is given the document that was
checked, printed anew. A list of what is forbidden was not built, since libvirt keeps gaining ways to name a file. A refusal
gives the line with which the host's administrator can allow it. Whoever can write the shared storage can still point an
image's header or a link at a local file, with or without a move.

**Test.** `DefinitionCheckTest`, `BlockDevicesTest` and
`LibvirtDriverIT.aDefinitionThatTheDestinationWillNotTakeIsRefusedBeforeTheCopy`. Pools and storage networks were tried only
as mock-ups.

**Cost.** Guests with unusual definitions need a line on each destination before they move.

## What a destination cannot tie to a guest

A destination refuses a path outside shared storage and its own folders, any file that exists where a copy would go, and a disk's name or an NVRAM that another of its domains
has. What is left needs a second witness of what belongs to a VM, and there is none.

| witness | why not |
| --- | --- |
| the log, or an earlier listing | It has only what the same agent said, and disks may rightly be attached at any time. |
| the site's files | They name no image or network. |
| the image's owner or lock | All guests run as one user, and the source's host can take any lock. |
| an image's header, read before the start | Whoever can write it can change it before libvirt reads it, or before the next boot. |

So no fix exists without a new input that says whose each disk and name is. Take a run in which a hostile agent names a shut-off tenant's disk, or a new file of its choice. Take a second, in which an administrator has rightly
given the guest that disk, or one of that name and content, and the agent is honest. Every other process gets the same messages and finds the same files in both. The second move must be made, so the first is too.
To let the destination name each copy would stop only the choice of names. It would break Nova and every start program, which expect the source's path.

`LibvirtFitIT.aGuestThatNamesAnotherTenantsSharedDiskIsRefused` and `SeedHazardsIT.aSourceCannotMakeAFileUnderAnotherGuestsName`
(`source-names-the-files-of-its-destination`) are expected to fail. Both need a host that has been taken over, and their only fix is a second inventory of every VM's disks,
typed by hand and kept in step with each attachment. So they stay listed.

## A header that was pointed elsewhere

This needs no hostile agent, only write access to shared storage, and the honest source is a second witness: it says which images the guest has open. The definition that is sent
leaves out the backing files that libvirt found by itself, so the destination's libvirt read the header anew. `HeaderCheck` now refuses a header that leads to any other file,
before QEMU starts and again afterwards. That also stops an innocent `qemu-img rebase -u` under a running guest from changing its base in a move.
Test: `LibvirtFitIT.anImageWhoseHeaderIsPointedAtAHostsOwnFileIsRefused`.

What is left: a header that is changed and changed back between the two checks, a name with a protocol in a guest that has a network disk, and the guest's next boot, which no move takes part in.
A `json:` name for a plain file is refused, since only libvirt can read it.

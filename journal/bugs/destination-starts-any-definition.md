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

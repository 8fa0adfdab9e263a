# A move dropped the path of a socket that the guest's owner had named

Found by a model-run test of the libvirt driver.

A channel's socket under `libvirt/qemu/channels` arrived with a path of libvirt's choosing, and the stored definition
lost it. `DefinitionCheck` removes the paths that libvirt makes for each QEMU, and its pattern was wider than those.

It now removes only `channel/ID-NAME/TARGET`, where `TARGET` is the channel's own name. Any other socket is refused like
one in any other folder, and is kept as it is once the destination allows it.

Test: `DefinitionCheckTest.aSocketThatItsOwnerNamedIsRefusedOrKept`.

Cost: such a guest needs a line in `libvirt-allowed`.

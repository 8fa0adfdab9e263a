# A definition that the destination refused hung the move

**Found by** a model-run test of the libvirt driver. The guest ran at its destination, and status called it stopped for ever.

**Cause.** The definition was first stored after the resume, and an error in that hid the running guest.

**Fix.** It is stored before the copy, so a refusal fails the attempt with libvirt's words. Looking at a guest changes
nothing any more.

**Test.** `LibvirtDriverIT.aDefinitionThatTheDestinationWillNotTakeIsRefusedBeforeTheCopy`.

**Cost.** The destination has a definition, without autostart, for the whole attempt.

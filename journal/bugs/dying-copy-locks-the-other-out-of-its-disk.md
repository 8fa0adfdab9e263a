# When one QEMU died in a switchover, the other was locked out of the shared disk

**Found by** a model-run test under system libvirt. The guest stayed stopped at its source with "Permission denied", or its only copy was refused and destroyed.

**Cause.** Between the final copy and the resume each copy is an ordinary domain with no job. If it dies, libvirt gives its files back to root.

**Fix.** A resume that is denied access has libvirt take the shared files again, and is repeated once (`Ownership`). libvirt labels the files of any domain that begins to
arrive, and leaves shared ones so when that fails. A source whose old copy died after the landing does the same as it settles.

| option | outcome |
| --- | --- |
| keep the source's job | A restarted daemon then [runs the guest twice](../libvirt-custody.md#the-sources-job). |
| `relabel='no'` | A running source's definition cannot be given that. |
| the agent changes the owner | It has no such privilege. |
| a helper that arrives, and is cancelled | The owner was right, but the daemon died. |
| **a helper whose QEMU ends at once** | Built. |

**Test.** `LibvirtDriverIT.aSourceThatIsLockedOutOfItsImageHasLibvirtTakeItAgain`. Its daemons change no owners, so it shows only the request. The death of
either copy before the resume, and of the source's after it, were each run once under system libvirt.

**Cost.** Such a pause is longer by a start of QEMU. Two cases were fixed later: [a transient guest](dead-transient-copy-takes-the-shared-disk.md), and
[a copy that is refused for another reason](refused-copy-is-dropped-though-it-is-the-last.md).

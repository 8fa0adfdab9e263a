# Under emulation, memory could arrive wrong

**Fixed** by a hold that does not provoke it, and by refusing emulated guests unless the operator waives that (see the end). The bug is QEMU's, and by its source not KVM's.

**Cause.** Emulation tracks a page by a flag in the processor's TLB, which the first write clears. A look for dirty pages
must set it again. `cpu_physical_memory_sync_dirty_bitmap` in QEMU 10.0.2 does so only if the look found some page that
was not already waiting. After any other look, the waiting pages are sent and their later writes go unseen, until a
look finds something new or the guest flushes its TLB. A page that is written again after that heals, so the loss shows
only in pages that are written now and then.

The old hold looked at every turn once under a second of sending was left, and all through a copy that could be
throttled. A small guest on a fast stream was so from its first byte, when every page waits.

**How it was shown.** All on QEMU 10.0.2, with four Linux guests of 128 MiB on three cores. A script played the agents in
the first rows, and compared all memory before the resume. The guest writes random disk blocks, and counts them in memory.

| who moves | hold | moves with wrong memory |
| --- | --- | --- |
| the script, 300 writes a second | the old | 32 of 94 |
| the same | **a look only when nothing waits** | 0 of 308 |
| the same, throttled, held 2.5 s longer | looks all the time; or all the time after the first pass | 0 of 64 each |
| real agents, by the guest's own check, 300 writes a second | the old | 0 of 88 |
| the same, 60 writes a second | the old | 2 of 72 |
| the same | **whole rounds** | 0 of 332 |
| `MovedMemoryIT`, whose guest never flushes its TLB | the old | all four hot pages, at the first try; none in one try of a copy that could be throttled |

Two guesses were wrong. More load was thought to show it sooner, but the agents stop a guest some tenths of a second later
than the script does, and a busy page heals meanwhile. The zeros of the throttled rows say little for the same reason.
And two labs of eight Linux guests, one beside eight busy loops, lost nothing: their hot pages lie all over memory, so
nearly every look finds a new one.

**Options.**

| option | outcome |
| --- | --- |
| refuse emulated guests outside labs | Not needed. It would also leave no way to try real agents on a machine without KVM. |
| compare memory in the pause | Not built. `pmemsave` reads about a GiB a second, so the pause would grow with the guest. |
| no look until the stop | Safe, but a busy guest never converges. |
| **whole rounds** | A threshold of one byte. Every page that such a look finds is new. An emulated guest loses the sweep, which was worth about 9 ms of pause ([QEMU](../qemu.md#letting-the-copy-catch-up)). KVM keeps it. |

A copy that can be throttled needs more looks, since its throttle changes only then, and QEMU's own timer must never find
one due. That timer does nothing in the first pass, so neither does the agent. Later it prompts a look each half
second, with a threshold of what waits just then. A guest that needs a throttle has by then rewritten many of the pages
that were sent, so that look finds new ones, and the next is as many pages away.

**What remains.** The first shows in a test that is built for it, and the second was only read.

- A prompted look can still find nothing new, if the guest rewrote none of the pages that were sent since the last.
- At any look, a processor's thread can be preempted between finding a page dirty and clearing its flag. Every live
  migration of an emulated guest has that race.

The cure for the first is QEMU's: set the flags again whenever a look cleared any bit. The agent cannot stand in for it.
No monitor command dirties a page, and a flush of the TLB after the look comes too late for the pages that QEMU has already
buffered. To refuse emulated guests, or their throttles, would end every trial of real agents on a machine without KVM. So the manual says that
emulation is for trials, and labs compare each move.

**Labs** now compare every move of a real guest (`MoveCheck`). Comparing the destination's memory would need its resume
held, which would spoil the pause. So the lab reads the pages out of the stream as it leaves the source's QEMU, compares
them with that QEMU's memory just before it is dropped, and compares the two ends of the stream by a checksum.

**Test.** `MovedMemoryIT`.
`GuestPartsIT.anEmulatedGuestLosesNoWriteToALookThatFindsNothingNew` is expected to fail. To fail the attempt after such a look was weighed:
QEMU's figures do not tell one look from the next between two polls, and the second race would remain.

**Tried: no prompted look under emulation.** With that one change the expected failure no longer showed, and the driver's tests of throttles passed. It was not kept.
QEMU's timer must never find a look due, so the watchdog ends a copy that has had none for 3.5 s. Every throttled guest with longer rounds would so never move, and those
are the ones that need a throttle. The race at any look would remain, which nothing outside QEMU can close.

**Refused by default.** The refusal had been declined because it would end all trials on machines without KVM. That only argues for a waiver.
Both drivers now list an emulated guest with an obstacle, so `survey` and plans name it, and refuse it again when a copy begins. `--allow-emulation` or
`WAVES_ALLOW_EMULATION=1` on the source's agent lifts that. The destination needs no waiver, since only the source tracks dirty pages.
`lab-agent` always has it, so that the command lines of an earlier release's lab still work in `tools/upgrade-check`. The expected failure stays, as the test of what the waiver accepts.
Tests: `anEmulatedGuestIsRefusedUnlessThatIsWaived`, in `OrdinaryQemuIT` and `LibvirtFitIT`.

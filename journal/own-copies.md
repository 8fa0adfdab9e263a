# Copies and their owners

## The problem

Agents resumed and destroyed guests by name, on outcomes that could be days old. And a commit was taken back whenever
its destination was off, though the guest might have run there. A dozen bugs followed from these two habits.

## Whose copy is it?

These were weighed on paper. Only the last was built.

| option | why, or why not |
| --- | --- |
| Judge by state: a leftover is always stopped | An owner's pause and a guest that was migrated by hand look the same. |
| Let outcomes expire | A stopped copy would then stay stopped for good, and no age is safe. |
| Log the process's identity with the attempt | It is known only after the admission, so it needs another commit, and cannot say whether the stop took place. |
| **The driver proves it** | Only the driver can check it within the very call that acts. It costs a note for each copy. |

## What ends a doubt

- A guest that runs at the destination lands the attempt, even if it was booted there. It has the disks, so the source's
  memory is worthless.
- A guest that runs on a third host does not. Dropping the source's copy on a listing would be a guess, so `resolve` is
  refused until the operator has ended one of the two.
- With both copies gone, the attempt is reverted, so that libvirt's definition stays at the source. The first version
  also gave the VM back to the source. In 23 of 300 seeds status then named a host that the guest had left. The VM now
  stays where it was committed, as gone.
- `resolve` first waited for a new leader's whole roll call of 5 s. One seed in 600 showed that as a needless pause, when
  an unrelated agent was silent. It now waits 2 s at most.

## A host that is said to be off, and runs

The word is now refused while the host's agent is merely connected, or still answers a stream. It no longer resumes
anything by itself, changed files outdate it, and a second copy that turns up after a revert is paused.

A host that runs with its agent down still cannot be told from one that is off. A probe of its stream port was
considered. A live kernel answers that with a reset, but so does a firewall, which would bar the word for good, and
silence proves nothing.

## What the model found

`switchover.pml` with `UPSETS` has 5.2 million states. Its first run left a guest stuck: booted at the destination, and
then paused there. The code would have let `resolve` resume the old copy beside it. Ownership also made the variant
`NO_CUT_OFF` pass, since a dead agent's late resume no longer reaches a later attempt's copy. It still fails once a resume
can be refused, and is run so.

## Every outcome, as the code has it

| after the commit | the attempt |
| --- | --- |
| the destination runs the guest, or one that was booted there in its place | lands |
| the copy is gone, its resume is refused or its hypervisor is silent for 3 s, and it provably never ran | is reverted. A refused copy is dropped first, and the host's failure is counted |
| the same, but it may have run; or the destination is declared off | is **in doubt**. The destination keeps looking, and never resumes it |
| in doubt, and the operator runs `resolve VM` | is reverted, if its source answers or is declared off, and fresh listings show no other guest of that name. The record names the attempt and the destination's incarnation |
| in doubt, and the source's copy is gone too | is reverted, and the VM is gone until some host runs it |

A source whose resume is refused reports the cause, and asks again each second; its driver checks the disks each time.
A second copy that is found running after a landing or a revert is paused and left as a stray. Last, each hypervisor is
told how the attempt ended (`Hypervisor.settle`), a guest's new host only once the log has the landing.
If the attempt's own copy is gone by then, the outcome no longer says where the guest is. The driver keeps its autostart
off, and the listing says so. No agent starts it. Once it runs there again, the agent asks the leader whether it belongs
on this host (`Belonging`).

An ended attempt that waits only for hosts that are off holds up nothing. It is kept, so that they clear up when they
return, until the inventory drops one of its hosts.

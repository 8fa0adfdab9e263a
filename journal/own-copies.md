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

# How long an attempt stays in the ledger

## The problem

An agent keeps nothing on disk, and may restart at any step. It then finds a stopped guest and must
know whether to resume it, keep it or drop it. Meanwhile old messages are still in flight: an abort
of attempt 5 may arrive after attempt 9 has moved the VM away.

## Options

These were weighed on paper. Only the last was built.

| option | why, or why not |
| --- | --- |
| The ledger keeps only each VM's owner, and a restarted agent resumes what it owns | It would resume guests that their owners had paused, and cannot tell a kept source copy from a leftover. |
| Agents keep a journal on disk | A wiped or rewound disk brings the problem back. |
| **An attempt stays until both hosts have settled it** | Costs two small records a move. |

With the last, the VM's next attempt is admitted only after its owner has settled the one before. So
an unsettled abort always describes the VM as it is now, and a restart is no special case: the agent
adopts its host's unsettled attempts and carries out their outcomes with the code that it always uses.

## What follows from it

- A host that the operator declares off keeps its sides unsettled. If it comes back it clears what
  is left, and until then it holds up nothing else.
- Hypervisors' listings race with moves. Comparing the highest attempt number that each side has
  seen looked enough and is not: assignments can arrive out of order, so a listing could vouch for
  an attempt that it predates, and a VM that had just landed would be marked gone. Each side counts
  finished attempts instead, and a listing is used only while the counts are equal.
- A destination asks its hypervisor for the guest's state before it resumes it. That costs a round
  trip inside the pause. In return, a hypervisor that died earlier is found before any resume is
  sent, and the agent can give the word that allows a revert with no operator.
- Cancelling a split group was first meant to move it back. For a group that started split, that
  would carry VMs into the hall being emptied. It finishes crossing instead, and the reply says so.

## A host that is said to be off, and answers

`resolve --host-off` was taken on the operator's word alone. In a lab, `a-2` was named while `a-3` was the dead host. The command
was committed, the live agent exited, and its rack was soon called safe with two guests running in it. The audit held every
promise, since they assume that this word is true.

The leader now refuses the command while it hears that agent. It uses the test behind `SILENT` in status, so it never refuses
what status suggests. The price is a wait of up to 5 s after a real power cut, until the connection times out. A host whose agent
is down and whose guests run on still cannot be told from one that is off.

# A command that libvirt held back runs inside the pause

**Open.** Found by a model-run test: `virsh detach-disk`, given in the last 30 s of a copy, made a pause of 5.2 s against a
limit of 300 ms. The guest is not harmed, and the attempt fails if the command changed it.

**Cause.** The source [ends libvirt's job](../libvirt-custody.md#the-sources-job) as soon as the final copy is over. The
waiting call then takes the domain, and the agent's next calls queue behind it.

**Why it stays.** Each way out that was weighed is worse or not there.

| option | why not |
| --- | --- |
| keep the job until the commit | A restarted daemon then resumes the source, and the guest runs twice. |
| hand over without asking libvirt again | A held `resume`, snapshot or save would act on a source that the log has left. |
| stop only when no call waits | libvirt tells no client of waiting calls. |

**Measured**, on libvirt 11.3, to see if the stop could wait for a waiting call to fail. With a `setmem` held in mid-copy, and with none,
the control state was `ok`, the domain's state was the same, and a monitor command took 0.04 s. The held call failed after 30.03 s.
So nothing that the agent can ask shows it, and waiting 30 s does not help, since a call may come in the last of them. Once it has the domain, the resume
after an abort waits for it too. No fix was built: the first option is what d6cb82d did, and it [ran a guest twice](../libvirt-custody.md#the-sources-job).

**Weighed again.** `max_queued` in `qemu.conf` makes libvirt refuse a call instead of holding it. By its source it counts the
migration's own calls and the agent's too, so one waiting call could fail the move, and it is a setting for the whole host. With it
set to 2, plain moves still worked, and the test's call still ran. The [disk latches](../others-acts.md) make a held snapshot or block job fail at once, but do nothing for a held
`detach-disk`. So this is part of the [assumption](../../docs/promises.md#what-is-assumed) that nobody acts on a guest in its switchover.

Two more ways were weighed, and not built.

| option | why not |
| --- | --- |
| begin a second job the moment that the first ends | The waiting call may win that race. And a daemon that finds such a job cancelled resumes the guest, as it would for the first. |
| send by monitor commands, with no job at all | Nothing would be held back. But Perform also hands over the lock manager's leases and the TPM, and makes the cookie for Finish. And a call that is given in the pause itself would still run there. |

**Why no fix exists under this libvirt.** Take two runs that differ only in a call which arrives after the agent's last look before the stop. The agent stops the guest in both.
The job must end before the commit, or a restarted daemon runs the guest twice. Once it ends, libvirt runs the call, and no client can end another's. The agent can then wait, which passes the limit.
It can commit unchecked, which loses the call's effect, or runs the guest twice if that was a `resume`. Or it can abort, and its own resume waits behind the same call.

**Test.** `LibvirtDriverIT.aCallThatLibvirtHoldsBackInTheCopyDoesNotRunInThePause`, expected to fail.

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

**Test.** `LibvirtDriverIT.aCallThatLibvirtHoldsBackInTheCopyDoesNotRunInThePause`, expected to fail.

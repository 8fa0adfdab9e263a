# libvirt resumes a suspended guest whose copy breaks

**Fixed.** Found by a reading of the libvirt driver.

**How it shows.** Someone suspends a guest in mid-copy, and its source's agent or daemon dies before the agent has drained
that copy. The guest runs again.

**Cause.** libvirt resumes any paused domain whose migration fails, if it was running when that began
(`qemuMigrationSrcRestoreDomainState`). `virsh migrate` does the same.

**Fixed part.** A live agent lets such a copy finish, so that it does not fail. It used to wait 35 s for that, once. Its next call could
then time out on the busy QEMU and hang up, which broke the drain. It now asks QEMU nothing until the drain is over. With QEMU held up for 80 s, the guest stayed
suspended. `LibvirtDriverIT.aDrainThatOutlastsOneWaitIsStillWaitedFor` shows the rule.

**Tried**, on libvirt 11.3.

| option | what it showed |
| --- | --- |
| Built: suspend the guest for Begin, and continue it through the monitor, so that libvirt thinks it was never running. | The guest stayed suspended when the agent was killed, but ran when the daemon was. By libvirt's source, its lock manager also gives the guest's leases up at the stop, and takes them back only at its own resume. The guest would run without them for the whole copy. Not kept. |
| Measured: can a later agent tell that it should suspend the guest again? | After `suspend` and the agent's death, the domain is `running (migration canceled)`. After `suspend`, a `resume` that libvirt held back, and the same death, it is the same, and the `resume` fails as "already running". A backup tool's brief stop would thus become one for good. |

**Fixed for the daemon's death.** A daemon that dies fails every call that it holds, so the last order that succeeded is the
suspend. The agent hears QEMU's `STOP`, notes it when the daemon hangs up, and suspends the guest again as soon as it has
attached to the next one. It does so only if the guest still runs by that daemon's resume. The guest runs for that moment.

**Fixed for the agent's death.** A later agent cannot tell, so the copy must not break. A shell now shares the agent's end of
each stream (`StreamKeeper`). If the agent dies before its own stop, that shell starts a small JVM, which drains the copy of a suspended guest and
breaks any other. libvirt goes on with a Perform whose client has gone, and leaves the guest stopped once it has completed.

| option | why not |
| --- | --- |
| relay every copy through a watchdog, as a throttled one is | It costs a JVM for each copy, and another copy of each byte. |
| give the socket to a child of the JDK's | That closes all other files in a child, and a socket cannot be opened again by its path. |
| Built: also give QEMU the agent's end of the socket, by `getfd`, so that no death breaks the stream | With the agent and its shell killed, the next agent could not settle the move in a minute. Nobody can read that socket any more, and to abort the job resumes the guest. |

**What is assumed.** A suspend can still fall between the last look at the guest and the break of its copy, some milliseconds.
And the shell must outlive the agent, as the packaged unit has it.

**Test.** `LibvirtDriverIT.aGuestThatIsSuspendedInItsCopyStaysSoThoughItsDaemonDies`, and `...ThoughItsAgentDies`.
`...ThoughItsKeeperDiesWithItsAgent` is expected to fail: the stream breaks with its last holder, and no later agent can tell.

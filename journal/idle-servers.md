# Who says that a server at rest occupies its host

**The problem.** Two hosts were called empty while Nova had a shut-off server on each: [after a failed start](bugs/host-is-empty-after-a-failed-start.md), and [after an evacuation](bugs/host-is-empty-with-an-evacuated-server.md).
Only libvirt's definitions counted. Three designs were weighed by reading, and only the last was built.

| design | what is wrong with it |
| --- | --- |
| `VacancyProofs` refuses a host that has any server | It cannot know which servers the operator has left, and `waves leave` would not know their names. |
| The ledger alone counts the cloud's logged rows | The rows lag by 2 s, or for as long as the list of servers fails. Nova's full list also leaves out soft-deleted servers. |
| Both | Nothing found so far. |

**The rule.** `IdleServers` adds the cloud's stopped and failed servers to the definitions that stay. So `waves racks`, `waves leave` and `--leave-shut-off` treat them like any shut-off VM.
`VacancyProofs` also names each server at rest that has room on the host in Placement. `CloudWitness` objects to any of those that the log lacks, and its answer expires after 15 s.

**Details.**

- Placement does not raise a host's generation when a server is deleted. So a remembered look counts only while the inventory still has each of its idle servers.
- A host that is declared off keeps its stopped servers. The declaration gives up only those that ran.
- An undefined server keeps the storage that an agent last saw it use. One that no agent ever listed
  [makes stores and disk servers unknown](bugs/server-with-no-domain-does-not-occupy-its-store.md), but no other rack.

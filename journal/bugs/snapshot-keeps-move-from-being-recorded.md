# A snapshot kept a move from being recorded

**Found by** a model-run test of the OpenStack connector. The source's nova-compute had restarted just before the request reached it.

**Cause.** The restart cleared the server's task, so Nova took a snapshot during the copy. When the domain left, Nova never ended the snapshot's task.

**Fix.** The driver gives the task back before it prepares or offers, and cancels if the server has another. After an administrator's reset it
refuses to snapshot a guest that may leave.

**Test.** `checks/nova early-restart`.

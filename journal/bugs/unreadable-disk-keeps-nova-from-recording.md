# A local disk that landed while nova-compute was down was never recorded

**Found by** `checks/nova --local soft-delete`. The guest ran at its destination, and Nova still named the source 15 minutes later.

**Cause.** An agent's copy has the mode 0660, and QEMU's user owns it. The driver made it readable in Nova's last step. But a nova-compute that starts
first counts its resources, which reads every domain's disks. That count failed each time, and the last step needs its result.

**Fix.** The driver makes a domain's disks readable whenever Nova counts them. The stuck move then ended by itself.
Having the agent make its copies 0644 would also serve, but would open every disk to all users on hosts without Nova too.

**Test.** `checks/nova --local copying/destination:nova-compute`, which is part of the whole check.

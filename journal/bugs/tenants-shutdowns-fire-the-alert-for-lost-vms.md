# Tenants' shutdowns fired the alert for lost VMs

**Found by** a model-run test of the operator's tools. Three shutdowns, 90 s apart, fired `WavesVmsGone` on a healthy cluster.

**Cause.** One gauge counted lost VMs and, for two minutes each, ended ones. The alert waited those out, which fails when they overlap.

**Fix.** Status counts the `lost` apart, and the alert reads `waves_lost_vms`.

**Tests.** `AbsentVmsTest`, and "tenants end VMs all the time" in `alerts-test.yml`.

**Cost.** Operators must load the new rules.

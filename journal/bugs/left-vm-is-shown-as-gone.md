# A shut-off VM that was left on purpose was shown as gone

**Found by** a model-run reading of the manual against the product.

**How it showed.** After `waves leave`, `vms` and `why` called the VM `gone`, and a finished evacuation stopped counting one that it had moved.

**Cause.** The ledger takes such a VM out of service as it does a deleted one, and its row did not say which it was.

**Fix.** The row has `left`. Status shows the VM as staying, or as moved, and says that it is left. Its `GONE` event remains, since programs that follow events rely on it to drop the VM from those to move.

**Cost.** A VM that was left before the upgrade is still shown as gone.

**Test.** `StayingDefinitionsTest.aVmThatIsLeft…`.

# After an upgrade, a host that was declared off was never dialled

**Found by** a model-run test of upgrades.

**How it showed.** Its rack was safe while it had power again and ran a guest.

**Cause.** f16facc3 dropped the host's address, and no address meant `--anyway`.

**Fix.** Format 5 marks such a host. It is unknown until its agent joins, or the word is repeated with `--anyway`.

**Test.** `PowerProbesTest`.

**Cost.** A word that de4e641b took with `--anyway` must be repeated too, since the log cannot tell the two apart.

# A surveyed hall fits, and its night blocks every VM for the round trip

**Open. Found by** a model-run test of the core, with halls 80 ms apart and a pause limit of 150 ms. With loose limits, five such nights took 29 to 56% longer than their plans.

**Cause,** by reading. Only migration streams feed `Accounts.roundTripS`. An unknown round trip counts as 0.

**No fix was tried.** `survey` already connects the halls' agents, and could time that.

**Test.** Its script in `checks/known` is expected to fail.

# Smaller packages

**The problem.** `cli`, `control/leader`, `control/ledger` and `planner` held 81 to 107 files each, so a class could be found only by
its name. `control` also formed two package cycles, with `control/leader` and `control/ledger`.

**The choice.** 336 files moved into 33 new packages, by subject, and `LayersTest` now forbids any cycle between packages.
A throwaway program on the compiler's tree API found each reference that would cross a new boundary, and widened only those declarations.

| option | result |
| --- | --- |
| Make every moved member public | Not done. It would hide which members are a package's interface. |
| Widen only what is used across a boundary | Chosen: 1,044 declarations for the product, and 85 more for tests and their fixtures. |
| Leave each test where it was | Not done. A test beside its subject needed no wider access in all but four cases. |

**What it cost.** The rows in `control/ledger/rows` now have public mutators, so the compiler no longer keeps others from changing the ledger.
62 files stay in `control/ledger` and 30 in `control/leader/leases`, because their classes depend on each other in cycles.

**What it showed.** `planner` had no `package-info.java`, so NullAway had never checked its 103 files. They passed unchanged, but seven
lines of tests unboxed a forecast that may be null.

`Main` loads only the command that is run, by name, which keeps a start short. It now lists each command's class below `waves.cli`.

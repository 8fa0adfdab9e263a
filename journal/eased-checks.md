# A third reading of the checks that were eased before de4e641b

Between f16facc3 and de4e641b, 43 changes let something pass that had failed, and were not wholly put back. A model-run reading held each against
[the promises](../docs/promises.md). One is kept only if a promise makes that exception, or if no promise forbade what now passes.
Those marked † were judged from their description, and not their code.

## Put back

| commit | what it let pass | what then failed |
| --- | --- | --- |
| f1194c09 | a move within a hall outside its group's window | [the product](bugs/drained-member-ignores-its-groups-window.md) |
| f4cb3af1 | a move against `needs` to any host on which the VM was once booted | |
| 759c4107 | a booted guest with no read, if the halls changed within 30 s. It now has the 3 s in touch of every other boot | |
| cb297b17 | a drained host that is never called empty, where a guest had died before new files | |
| a489fa1d, a51a3b3a | CI with no roll-out and no Nova. Any skipped test now fails it too | |
| 43a737a5 | an archive whose `plan` works only with no start-up cache | |

## Kept

| commits | why |
| --- | --- |
| ae927a18 | `windows` lets the moves that make a split group whole pass `not_after`. That is listed as an open bug all the same. |
| 699dd08e, 196d675c, 5b374cb9 | Status and events may lag a boot, and a rack that has just become safe. |
| e5a78e0d | The table of long pauses asks for `resolve` in just that case. |
| 53d12e3a, e53a9730, b0ce8020, 6bbcc56f, 5e78cef5, 5d447c21, b2767d0d | The manual gives drains, their moves back and a `return` those effects. |
| 81643b0b, 8b3c7da9, f5a36503 | They let a run go on under the audit. `progress` sets no time, and nothing is left unjudged. |
| 856f30e4, 5f935415 | A command takes effect between its sending and its answer. |
| cb4f6920, f9a038f1, b9bee543 | A silent host may still run its guests, so the cluster must act as if it did. |
| 55ed0f35, b612ea9e†, fa7fb682†, 490d9936† | A group waits for an absent member, and `resolve --gone` is the manual's step. |
| 371239a0, 20af49c7, 4e95343a | `safe-racks` assumes that nobody starts a guest in the rack, and that a VM which files drop does not run. |
| 96a2cfa9, 03106476, d98c6c62 | The check asked for what cannot be: a place at a host where the guest never ran, a guest without power, and the rollback of no commit. |
| 9475151f†, f4cfad17†, eb587776†, 9ff4d83e | The product now refuses early, with the cause, or offers a host other guests first. The tests hold it to that. |
| abd7079d, b93cf9b8, 9cf02f4b, ec728c96†, 56a50756†, 2f5710cf†, a34d819d | Only the set-up changed, or an assertion as strict took the old one's place. |
| f2fb199b† | The promise on pauses assumes that no CPU stalls. |

## Bugs, whose tests had gone

c0b94ef5, db2ed8ba, 9c5280ca, 03402207, 79651c66, b2b7d684 and 9e6e9e38 deleted the tests of faults that remained. Those count as open bugs, which the README lists.
a76ed394† and a0c18d73† concern `checks/nova`, and 4afdb7ad† a region's benchmark, which says when its wait ran out.

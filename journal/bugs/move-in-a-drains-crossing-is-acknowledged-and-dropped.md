# A `move` that is given while a group crosses to a third hall is never carried out

**Open. Found by** a model-run test of the core. A drain had staged one member to hall-c when the operator ended it, and gave `move`. The group went on to hall-c and stayed there, with nothing due.

**Cause,** by reading. `Requests.move` takes the request, since the third hall counts during the split. The crossing outranks it, and in a third hall it then rests for good.

**No fix was tried.** The request could be marked `from_any_hall`, as a return's is, or be refused.

**Test.** Its script in `checks/known` is expected to fail.

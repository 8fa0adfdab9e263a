# A `move` that is given while a group crosses to a third hall is never carried out

**Found by** a model-run test of the core. A drain had staged one member to hall-c when the operator ended it, and gave `move`. The group went on to hall-c and stayed there, with nothing due.

**Cause,** by reading. `Requests.move` takes the request, since the third hall counts during the split. The crossing outranks it, and in a third hall it then rests for good.

The same befell any `move` of a VM that an open drain was yet to take to such a hall, staged or not.

**Fix.** Such a `move` is marked `from_any_hall`, as a return is, for the whole group and for members that join it. The group finishes its crossing, and then goes on.
A drain that comes after the `move` still takes its place, and its answer now says so.

**Tests.** The first four of `FurtherHallsTest`, and the finder's script.

**Cost.** The group crosses twice. With no path onwards it is blocked, until it is cancelled.

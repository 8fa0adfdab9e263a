# The page called a rack safe in the wrong hall

**Fixed. Found by** a model-run test of the page in Chromium, with the same rack names in every hall. During a return from two halls it said "Safe to power off in hall-b, hall-c: rack-2",
though the rack meant was hall-a's. Under a drain of a hall it said "Safe to power off in drain old", and beside an evacuation it left that hall's racks out.

**Cause.** The page took every rack's hall from the heading, which names a request's direction and not a place.

**Fix.** A rack of a report carries its own hall. The page has a section for each hall that an evacuation or a drain empties.

**Test.** `PageIT.eachRackIsNamedWithItsOwnHallWhateverTheHeadingSays`.

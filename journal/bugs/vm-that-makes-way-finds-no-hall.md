# A VM that made way for another found no hall

**Found by** a model-drawn site with three target halls. It fitted, and a plain VM waited through its whole window with "no destination can take it just now", beside empty hosts.

**Cause.** A VM that followed its seed took the room that was planned for this one. `Destinations` dropped this one's booking and placed it again, but chose among
several halls by that booking, and so found none. It stayed so until the next plan.

**Fix.** The book remembers the hall of a booking that it drops.

**Test.** `TrueFitTest`, with `vm-makes-way-among-halls`.

**Cost.** None.

# A return from several halls was green though late or cancelled

**Found by** a model-run test of the core. It was "Done", with exit status 0. `waves drains` listed it as `moves`.

**Cause.** Such a return does not swap the halls, and only moves out of the hall were judged.

**Fix.** It is judged by its moves into the hall, and listed as `evacuation`.

**Test.** `ReturnFromHallsTest`.

**Cost.** None.

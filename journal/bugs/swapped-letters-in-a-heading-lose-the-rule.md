# A heading with two letters swapped was ignored

**Found by** a model-run test of the files and imports. `not_aftre` lost a window, and `plan` said "Fits".

**Cause.** A swap cost two edits, and a heading without its unit or plural cost too many or had too few letters.

**Fix.** The distance is Damerau-Levenshtein, and a known name that is cut short is refused too. Three leads of the same
kind went with it: `0200` in a window is refused, `Rack 7` beside `Rack7` is refused, and a link to a hall with no host
gets a warning. App labels still keep `web shop` from `webshop`, since they are merged unasked.

**Test.** `SiteReaderTest.aHeadingThatIsSwappedOrCutShortIsRefused`,
`aClockTimeIsNotTakenForSecondsNorASpaceForAnotherGroup` and `aLinkToAHallWithNoHostIsNamed`.

**Cost.** A user's own column with such a name must be renamed.

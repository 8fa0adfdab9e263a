# A quote that was never closed dropped every later VM

**Found by** a model-run test of the files and imports. A ditto mark in an ignored `notes` column made `plan` say "Fits:
4 VMs" of a file of 20.

**Cause.** The CSV reader let a quoted cell run to the end of the file, or to the next stray quote, and nothing looked
at ignored cells.

**Fix.** An unclosed quote is refused. For two stray quotes, `StrayQuotes` reads the lines of a record as if it had
none, and refuses it if two of them would be rows: all required cells there, with a number among them. Refusing every
cell of several lines was simpler, but spreadsheets save notes so.

**Test.** `SiteReaderTest.aStrayQuoteDoesNotSwallowRows`, and `aNoteMayHaveSeveralLines` for the other side.

**Cost.** A note with a line that reads like a row is refused, by its line.
